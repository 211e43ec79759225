"""Loads a job file as Python would run a script, with its folder on `sys.path`, and calls its `build` function."""

import importlib.util
import inspect
import sys
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from functools import cache
from pathlib import Path
from typing import Any

from meshcut.errors import BadInput
from meshcut.garbage import count_all_as_old, without_garbage_collection
from meshcut.job.autocasts import note_autocasts
from meshcut.job.definition import Job
from meshcut.job.guarded_imports import guard_imports
from meshcut.job.guarded_reads import check_read
from meshcut.job.submitted import read_source
from meshcut.job.target_devices import as_target
from meshcut.job.user_code import user_code
from meshcut.permissions import refuse_if_exposed
from meshcut.target import Accelerator


@dataclass(frozen=True)
class JobSpec:
    """Names a job file and its settings, which is all that any process needs to build the job for a mesh."""

    path: str
    settings: dict[str, str] = field(default_factory=dict)
    """The keyword arguments of `build` other than `mesh`, as --set gives them."""
    source: bytes | None = None
    """Text to run in place of the file's. A run passes the text that it started with, so edits cannot affect it."""
    accelerator: Accelerator | None = None
    """The device that the file and its `build` see when they ask JAX about the platform."""


last_loaded: list[tuple[JobSpec, dict[str, int]]] = []
"""The arguments with which `load_job` last succeeded, if it has."""


def load_job(spec: JobSpec, mesh: Mapping[str, int]) -> Job:
    """Returns the job that the file's `build` makes for this mesh. Raises BadInput if that fails in any way."""
    path = Path(spec.path).resolve()
    source = read_job_file(spec.path) if spec.source is None else spec.source
    guard_imports(spec.path)
    for value in spec.settings.values():
        check_read(str(value))
    note_autocasts()
    with as_target(spec.accelerator):
        build = _build_function(path, source, spec.accelerator)
        _check_settings(build, spec)
        with user_code(f"running build() of {path.name}"):
            job = Job.like(build(mesh=dict(mesh), **spec.settings), mesh)
    last_loaded[:] = [(replace(spec, source=source), dict(mesh))]
    return job


def forget_files() -> None:
    """Has `load_job` run each file again."""
    _build_function.cache_clear()


def read_job_file(path: str) -> bytes:
    """Returns the text of a job file, or raises BadInput."""
    if not Path(path).is_file():
        raise BadInput(f"There is no job file at {path}. Give the path of a Python file that defines build(mesh).")
    refuse_if_exposed(path)
    try:
        return read_source(path)
    except OSError as error:
        raise BadInput(f"Cannot read the job file {path}: {error.strerror}. Check its permissions.") from None


@cache
def _build_function(path: Path, source: bytes, accelerator: Accelerator | None) -> Callable[..., Any]:
    """Runs the file, and returns its `build`. It runs once for each text and device."""
    module_spec = importlib.util.spec_from_file_location(path.stem, path)
    if not module_spec or not module_spec.loader:
        raise BadInput(f"{path} is not a Python file. A job is a .py file that defines build(mesh).")
    module = importlib.util.module_from_spec(module_spec)
    sys.path.insert(0, str(path.parent))
    # Dataclasses look their module up by name. A job called random.py must not displace the real one.
    sys.modules.setdefault(path.stem, module)
    # Collecting would add a second to the import of PyTorch and Transformers.
    with user_code(f"importing {path.name}"), without_garbage_collection():
        exec(compile(source, path, "exec", dont_inherit=True), vars(module))
        count_all_as_old()
    build: Callable[..., Any] | None = getattr(module, "build", None)
    if not callable(build):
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
