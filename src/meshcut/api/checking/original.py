"""Runs the program from which a job was translated in a process of its own.

The two then share no variable, so a mistake in the translation cannot reach the program that is to reveal it.
"""

import contextlib
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from typing import Any

import jax

from meshcut.errors import BadInput
from meshcut.job import Job
from meshcut.job.child import Child, Surroundings
from meshcut.job.definition import Apart

_served: list[Job] = []
"""In that process, its job."""


@contextlib.contextmanager
def running_apart(job: Job, rebuild: Callable[[], Job] | None) -> Iterator[Apart | None]:
    """Yields the way to reach a job's `original` there, if it has one.

    A fresh process calls `rebuild`. A job that has no file cannot be built again, so its process is a fork.
    """
    if not job.original:
        yield None
        return
    _served[:] = [job]
    child = Child(Surroundings.here(), is_fork=not rebuild)
    _served.clear()

    def ask(request: Any, callbacks: Mapping[str, Callable[..., Any]]) -> Any:
        return child.call(partial(_serve, request, rebuild) if rebuild else partial(_serve_in_fork, request), callbacks)

    with contextlib.closing(child):
        yield ask


def _serve(request: Any, rebuild: Callable[[], Job] | None = None) -> Any:
    if rebuild and not _served:
        _served.append(rebuild())
    assert _served[0].original
    return _served[0].original.serve(request)


def _serve_in_fork(request: Any) -> Any:
    """A fork lacks JAX's threads, so the job's code gets an error there in place of a deadlock."""
    try:
        with jax.transfer_guard_host_to_device("disallow_explicit"):
            return _serve(request)
    except BadInput as error:
        if "Disallowed host-to-device" in str(error) or "fork" in str(error.__cause__):
            error.args = (f"{error}\nThis ran in a fork of your process. To avoid that, give `check` the job's file.",)
        raise
