"""Runs the program from which a job was translated in a process of its own.

The two then share no variable, so a mistake in the translation cannot reach the program that is to reveal it.
"""

import contextlib
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from types import SimpleNamespace
from typing import Any

import jax

from meshcut.errors import BadInput
from meshcut.job import Job
from meshcut.job.child import Child, Surroundings, ask_caller
from meshcut.job.frontend import Apart

_NO_COMPILER = "JAX cannot compile in a fork"
_NOT_IN_A_FORK = (_NO_COMPILER, "Disallowed host-to-device transfer", "fork-based multiprocessing")
"""The errors of JAX, and of a build of PyTorch for GPUs whose autograd has run before."""
_there = SimpleNamespace(job=None, loop=None)
"""What that process holds."""


@contextlib.contextmanager
def running_apart(job: Job, rebuild: Callable[[], Job] | None) -> Iterator[Apart | None]:
    """Yields the way to reach a job's `original`, if it has one.

    A fresh process calls `rebuild`. A job that has no file cannot be built again, so its process is a fork. If its
    libraries do not work in one, it runs here after all, among variables of its own.
    """
    if not (original := job.frontend.original):
        yield None
        return
    _there.job = job
    child = Child(Surroundings.here(), is_fork=not rebuild)
    _there.job, here = None, SimpleNamespace(loop=None, callbacks={}, has_begun=False)

    def ask(request: Any, callbacks: Mapping[str, Callable[..., Any]]) -> Any:
        if not here.loop:
            try:
                result, here.has_begun = child.call(partial(_serve, request, rebuild), callbacks), True
                return result
            except BadInput as error:
                if rebuild or here.has_begun or not any(words in str(error) for words in _NOT_IN_A_FORK):
                    raise
            here.loop = original.start(lambda name, *arguments: here.callbacks[name](*arguments), is_alone=False)
        here.callbacks = callbacks
        return here.loop(request)

    with contextlib.closing(child):
        yield ask


def _refuse_to_compile(event: str, value: float, **_: Any) -> None:
    """JAX reports this event just before it hands a program to its compiler's threads."""
    if "backend_compile" in event:
        raise BadInput(f"{_NO_COMPILER}. Give `check` the job's file.")


def _serve(request: Any, rebuild: Callable[[], Job] | None) -> Any:
    """A fork lacks JAX's threads, so the job's code gets an error there in place of a deadlock."""
    with jax.transfer_guard_host_to_device("allow" if rebuild else "disallow_explicit"):
        if not _there.loop:
            if not rebuild:
                jax.monitoring.register_scalar_listener(_refuse_to_compile)
            _there.job = rebuild() if rebuild else _there.job
            _there.loop = _there.job.frontend.original.start(ask_caller, is_alone=True)
        return _there.loop(request)
