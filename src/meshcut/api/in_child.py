"""Gives a job file a fresh process (see job/child.py), for the calls of the Python API that take one."""

import functools
import os
import pickle
import sys
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from typing import Any, TypeVar

from meshcut.errors import BadInput
from meshcut.job.child import Child, Surroundings, ask_caller
from meshcut.job.in_caller import imported_job, search_path_for
from meshcut.project.code import JobCode
from meshcut.project.entering import real_path
from meshcut.project.modules import own_modules
from meshcut.sharding import Mesh
from meshcut.system import orphans, processes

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
    steps: int = 0
    """The number of batches that the call will train on."""

    @staticmethod
    def named(path: str | os.PathLike[str], steps: int = 0) -> "JobFile":
        """Returns the file at a path, unless it is the one that is making the call as it is loaded."""
        processes.open_standard_streams()
        here, real = Surroundings.here(), os.path.realpath(path)
        if real in (outer := here.environment.get(_OUTER_JOBS_VARIABLE, "").splitlines()):
            raise BadInput(f'{path} names itself as a job when it is run. Put that under `if __name__ == "__main__":`.')
        environment = here.environment | {_OUTER_JOBS_VARIABLE: "\n".join([*outer, real])}
        search_path = search_path_for(os.fspath(path))
        return JobFile(os.fspath(path), replace(here, environment=environment, search_path=search_path), steps)

    def start(self) -> Child:
        """Starts a process for it."""
        return Child(self.surroundings)

    def call(
        self, child: Child, function: Callable[["Vetting"], T], callbacks: Mapping[str, Callable[..., Any]] = {}
    ) -> T:
        """Has the child call a function that loads the job. It refuses if this process would build another job."""
        return child.call(functools.partial(_vetted, function), {**callbacks, "vet": self._vet})

    def _vet(self, files: dict[str, str], build: bytes) -> BadInput | None:
        """Returns a refusal for the child to raise, so that it cleans up as after any other."""
        from meshcut.api.library_settings import Build, refuse_another_job
        from meshcut.job.assignments import refuse_assignments, unsteady_globals

        own = {name: getattr(sys.modules[name], "__file__", None) for name in files.keys() & sys.modules.keys()}
        shared = sorted(name for name, file in own.items() if not file or os.path.realpath(file) == files[name])
        try:
            refuse_assignments(with_job := files | {"": self.path}, self.surroundings)
            wanted = Build(build, shared, bool(imported_job(self.path)), self.steps)
            refuse_another_job(wanted, self.surroundings, unsteady_globals(with_job))
        except BadInput as refusal:
            return refusal
        return None


class Vetting:
    """Has the caller compare its own build of the job, once the child has built it."""

    def __init__(self) -> None:
        self.is_done = False

    def __call__(self, code: JobCode) -> JobCode:
        self.compare()
        return code

    def compare(self) -> None:
        """Raises the caller's refusal. Only the first call asks."""
        from meshcut.job.load import last_loaded

        if last_loaded and not self.is_done:
            self.is_done = True
            found = own_modules(real_path(last_loaded[0][0].path))
            files = {name: os.path.realpath(file) for name, file in found.items()}
            # As a pickle, the caller need not import JAX to pass it on.
            if refusal := ask_caller("vet", files, pickle.dumps(last_loaded[0])):
                raise refusal


def _vetted(function: Callable[[Vetting], T]) -> T:
    """Runs in the child."""
    orphans.end_at_exit()
    result = function(vetting := Vetting())
    vetting.compare()
    return result
