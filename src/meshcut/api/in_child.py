"""Gives a job file a fresh process (see job/child.py), for the calls of the Python API that take one."""

import functools
import os
import pickle
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from meshcut.errors import BadInput, DoesNotFit
from meshcut.job.child import Child, Surroundings, ask_caller
from meshcut.job.earlier_jobs import search_path_for
from meshcut.job.frozen import JobCode, keeping_source
from meshcut.runtime.os import orphans, processes
from meshcut.sharding import Mesh

T = TypeVar("T")

_OUTER_JOBS_VARIABLE = "MESHCUT_OUTER_JOBS"


def is_file(job: Any) -> bool:
    """Tells whether the job is given as the path of a job file."""
    return isinstance(job, str | os.PathLike)


def axis_sizes(mesh: Any) -> dict[str, int]:
    """Returns the validated axis sizes of a mesh that is given as a dict, a JAX `Mesh` or an `AbstractMesh`."""
    sizes = getattr(mesh, "shape", mesh)
    if not isinstance(sizes, Mapping):
        raise BadInput(f'The mesh is {mesh!r}. Give its axes and their sizes, like {{"data": 4, "model": 2}}.')
    return Mesh.of(sizes).sizes


@dataclass(frozen=True)
class JobFile:
    """A job file that a call has named, and what the caller's process was like then."""

    path: str
    surroundings: Surroundings

    @staticmethod
    def named(path: str | os.PathLike[str]) -> "JobFile":
        """Returns the file at a path, unless it is the one that is making the call as it is loaded."""
        processes.open_standard_streams()
        here, real = Surroundings.here(), os.path.realpath(path)
        if real in (outer := here.environment.get(_OUTER_JOBS_VARIABLE, "").splitlines()):
            raise BadInput(f'{path} names itself as a job when it is run. Put that under `if __name__ == "__main__":`.')
        environment = here.environment | {_OUTER_JOBS_VARIABLE: "\n".join([*outer, real])}
        search_path = list(map(str, search_path_for(path)))
        return JobFile(os.fspath(path), replace(here, environment=environment, search_path=search_path))

    def start(self) -> Child:
        """Starts a process for it."""
        return Child(self.surroundings)

    def call(
        self, child: Child, function: Callable[["Vetting"], T], callbacks: Mapping[str, Callable[..., Any]] = {}
    ) -> T:
        """Has the child call a function that loads the job. It refuses if the caller has assigned to its modules."""
        return child.call(functools.partial(_vetted, self.path, function), {**callbacks, "vet": self._vet})

    def _vet(self, files: dict[str, str], bindings: dict[str, int] | None, build: bytes | None) -> list[str] | BadInput:
        """Returns a refusal for the child to raise, so that it cleans up as after any other."""
        from meshcut.api.library_settings import refuse_unseen_settings
        from meshcut.job.assignments import refuse_assignments, refuse_bindings, unsteady_globals

        try:
            refuse_bindings(bindings)
            unread = refuse_assignments(files, self.surroundings)
            if build:
                refuse_unseen_settings(build, self.surroundings, unsteady_globals(files))
            return unread
        except BadInput as refusal:
            return refusal


class Vetting:
    """Has the caller compare its own copies of the job's modules, once the child knows which those are."""

    def __init__(self) -> None:
        self.is_done = self.has_failed = False

    def __call__(self, code: JobCode) -> JobCode:
        from meshcut.job.assignments import gin_bindings
        from meshcut.job.load import last_loaded

        files = {name: file.path for name, file in {"": code.job_file, **code.modules}.items()}
        self.is_done = True
        # As a pickle, the caller need not import JAX to pass it on.
        build = pickle.dumps(last_loaded[0]) if last_loaded and not self.has_failed else None
        if isinstance(answer := ask_caller("vet", files, gin_bindings(), build), BadInput):
            raise answer
        return msgspec.structs.replace(code, withheld=tuple(answer))


def _vetted(path: str, function: Callable[[Vetting], T]) -> T:
    """Runs in the child. A job may also be refused for want of a value that the caller has assigned."""
    orphans.end_at_exit()
    vetting = Vetting()

    def vet_unless_done() -> None:
        if not vetting.is_done and os.path.isfile(path) and os.access(path, os.R_OK):
            vetting(JobCode.capture(path, Path(path).read_bytes()))

    with keeping_source():
        try:
            result = function(vetting)
        except (BadInput, DoesNotFit):
            vetting.has_failed = True
            vet_unless_done()
            raise
        vet_unless_done()
    return result
