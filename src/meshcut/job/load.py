"""Loads a job file as Python would run a script, with its folder on `sys.path`, and calls its `build` function."""

import importlib.util
import inspect
import sys
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import cache, partial
from pathlib import Path
from types import ModuleType
from typing import Any

from meshcut.errors import BadInput
from meshcut.hardware.target import Accelerator
from meshcut.job import in_caller
from meshcut.job.autocasts import note_autocasts
from meshcut.job.definition import Job
from meshcut.job.guarded_imports import guard_imports
from meshcut.job.guarded_reads import check_read
from meshcut.job.target_devices import as_target
from meshcut.job.top_seeds import noting_generators
from meshcut.job.user_code import user_code
from meshcut.project import entering
from meshcut.project.packing import require_job_file
from meshcut.system.garbage import count_all_as_old, without_garbage_collection


@dataclass(frozen=True)
class JobSpec:
    """Names a job file and its settings, which is all that any process needs to build the job for a mesh."""

    path: str
    settings: dict[str, str] = field(default_factory=dict)
    """The keyword arguments of `build` other than `mesh`, as --set gives them."""
    accelerator: Accelerator | None = None
    """The device that the file and its `build` see when they ask JAX about the platform."""
    is_imported: bool = False
    """Whether this is the user's own process, which imports the file as any other module (see in_caller.py)."""


last_loaded: list[tuple[JobSpec, dict[str, int]]] = []
"""The arguments with which `load_job` last succeeded, if it has."""


def load_job(spec: JobSpec, mesh: Mapping[str, int]) -> Job:
    """Returns the job that the file's `build` makes for this mesh. Raises BadInput if that fails in any way.

    The file's text is the one in the project's copy, if this process has a copy.
    """
    file, source = Path(entering.real_path(spec.path)), read_job_file(spec.path)
    guard_imports(spec.path)
    for value in spec.settings.values():
        check_read(str(value))
    note_autocasts()
    with as_target(spec.accelerator):
        if spec.is_imported:
            build = _build_of(import_job(spec.path))
        else:
            build = _build_function(file, source, spec.accelerator)
        _check_settings(build, spec)
        with user_code(f"running build() of {file.name}"):
            job = Job.like(build(mesh=dict(mesh), **spec.settings), mesh)
    last_loaded[:] = [(spec, dict(mesh))]
    return job


def import_job(path: str) -> ModuleType:
    """Returns the module that this process has made of a job's file, after running the file if there is none."""
    if module := in_caller.imported_job(path):
        return module
    file = Path(path).resolve()
    module = noting_generators(partial(_run_as_module, file, read_job_file(path)))
    if sys.modules.get(file.stem) is not module:
        in_caller.nameless[str(file)] = module
    return module


def read_job_file(path: str) -> bytes:
    """Returns the text of a job file, or raises BadInput."""
    if not entering.is_copied(path):
        require_job_file(path)
    try:
        return Path(entering.real_path(path)).read_bytes()
    except OSError as error:
        raise BadInput(f"Cannot read the job file {path}: {error.strerror}. Check its permissions.") from None


@cache
def _build_function(path: Path, source: bytes, accelerator: Accelerator | None) -> Callable[..., Any]:
    """Runs the file, and returns its `build`. It runs once for each text and device."""
    return _build_of(_run_as_module(path, source))


def _run_as_module(path: Path, source: bytes) -> ModuleType:
    """Runs a job's file with its folder first on `sys.path`. The module gets the file's name, unless another has it."""
    name = path.stem
    module_spec = importlib.util.spec_from_file_location(name, path)
    if not module_spec or not module_spec.loader:
        raise BadInput(f"{path} is not a Python file. A job is a .py file that defines build(mesh).")
    module = importlib.util.module_from_spec(module_spec)
    sys.path.insert(0, str(path.parent))
    # Dataclasses look their module up by name. A job called random.py must not displace the real one.
    sys.modules.setdefault(name, module)
    try:
        # Collecting would add a second to the import of PyTorch and Transformers.
        with user_code(f"importing {path.name}"), without_garbage_collection():
            exec(compile(source, path, "exec", dont_inherit=True), vars(module))
            count_all_as_old()
    except BaseException:
        if sys.modules.get(name) is module:
            del sys.modules[name]
        raise
    return module


def _build_of(module: ModuleType) -> Callable[..., Any]:
    """Returns the `build` of a job's module, or raises BadInput."""
    build: Callable[..., Any] | None = getattr(module, "build", None)
    if not callable(build):
        path = module.__file__
        raise BadInput(f"{path} has no build function. Define build(mesh, **settings), returning a meshcut.Job.")
    return build


def _check_settings(build: Callable[..., Any], spec: JobSpec) -> None:
    """Raises BadInput if `build` cannot take these settings, which is clearer than the TypeError from calling it."""
    signature = inspect.signature(build)
    if "mesh" in spec.settings:
        raise BadInput('"mesh" is not a setting. Give the mesh with --mesh data=4,model=2.')
    try:
        signature.bind(mesh=None, **spec.settings)
    except TypeError as error:
        raise BadInput(
            f"{Path(spec.path).name} has build({', '.join(signature.parameters)}), so the call failed: {error}.\n"
            "It must take `mesh`; give each of its other arguments with --set name=value."
        ) from None
