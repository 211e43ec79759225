"""Loads a job file as Python would run a script, with its folder on `sys.path`, and calls its `build` function."""

import contextlib
import importlib.util
import inspect
import sys
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import Any

from meshcut.errors import BadInput
from meshcut.job.definition import Job
from meshcut.job.guarded_imports import guard_imports
from meshcut.job.lookups import Lookups, recording_lookups
from meshcut.job.opened_files import OpenedFiles, count_as_opened, recording_files
from meshcut.job.reimports import ImportSnapshot, gin_allowing_reimports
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


def load_job(spec: JobSpec, mesh: Mapping[str, int]) -> Job:
    """Returns the job that the file's `build` makes for this mesh. Raises BadInput if that fails in any way."""
    path = Path(spec.path).resolve()
    source = read_job_file(spec.path) if spec.source is None else spec.source
    guard_imports(spec.path)
    with as_target(spec.accelerator), gin_allowing_reimports():
        build, opened = _build_function(path, source, spec.accelerator)
        count_as_opened(opened)
        _check_settings(build, spec)
        with user_code(f"running build() of {path.name}"):
            return Job.like(build(mesh=dict(mesh), **spec.settings), mesh)


def read_job_file(path: str) -> bytes:
    """Returns the text of a job file, or raises BadInput."""
    if not Path(path).is_file():
        raise BadInput(f"There is no job file at {path}. Give the path of a Python file that defines build(mesh).")
    refuse_if_exposed(path)
    try:
        return Path(path).read_bytes()
    except OSError as error:
        raise BadInput(f"Cannot read the job file {path}: {error.strerror}. Check its permissions.") from None


_snapshots: dict[Path, ImportSnapshot] | None = None
"""What each job file made when it last ran, in a process that may make several calls."""


def expect_more_calls() -> None:
    """Makes `load_job` keep what a file makes, in case that cannot be made a second time (see reimports.py)."""
    global _snapshots
    _snapshots = _snapshots or {}


def forget_job_files() -> None:
    """Makes `load_job` run each file again, since what it reads or imports may have changed."""
    _build_function.cache_clear()


@cache
def _build_function(
    path: Path, source: bytes, accelerator: Accelerator | None
) -> tuple[Callable[..., Any], OpenedFiles]:
    """Runs the file, and returns its `build` and what it opened. It runs once for each text and device."""
    module_spec = importlib.util.spec_from_file_location(path.stem, path)
    if not module_spec or not module_spec.loader:
        raise BadInput(f"{path} is not a Python file. A job is a .py file that defines build(mesh).")
    module = importlib.util.module_from_spec(module_spec)
    sys.path.insert(0, str(path.parent))
    loaded_before, earlier = dict(sys.modules), (_snapshots or {}).get(path)
    # Dataclasses look their module up by name. A job called random.py must not displace the real one.
    sys.modules.setdefault(path.stem, module)
    lookups = Lookups()
    recording = contextlib.nullcontext() if _snapshots is None else recording_lookups(lookups)
    try:
        with user_code(f"importing {path.name}"), recording_files(OpenedFiles()) as opened, recording:
            exec(compile(source, path, "exec", dont_inherit=True), vars(module))
    except BadInput as error:
        if not earlier:
            raise
        if earlier.key != (source, accelerator) or not earlier.restore():
            error.args = (f"{error}\nIf this code can run only once in a process, start a new one.",)
            raise
        module, opened = earlier.job, earlier.opened
    else:
        if _snapshots is not None:
            _snapshots[path] = ImportSnapshot((source, accelerator), module, loaded_before, opened, lookups)
    if not callable(getattr(module, "build", None)):
        raise BadInput(f"{path} has no build function. Define build(mesh, **settings), returning a meshcut.Job.")
    return module.build, opened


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
