"""Refuses a call with a job file if the caller's own process would build another job from that file.

    flags.FLAGS.rate = 0.05             # or a binding of Gin's, or a seed
    meshcut.train("job.py", ...)        # job.py runs in a fresh process, where the rate is 0.01

A setting may be kept anywhere, and other values differ between any two processes. So the outcome is compared: a fork of
the caller and a fresh process each build the job, and trace it (see job_outline.py).
"""

import contextlib
import contextvars
import gc
import os
import signal
import sys
import time
import warnings
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial

from meshcut.api.outlines import Build, Outline
from meshcut.errors import BadInput, MeshcutError
from meshcut.job.child import Child, Surroundings
from meshcut.system import orphans

IDLE_LIMIT_S = 10
"""A process that computes nothing for this long is given up. A fork may wait for a thread that it does not have."""
_POLL_S, _LEAST_WORK_S = 0.5, 0.005
CONFIRMATIONS = 2
"""So many more fresh processes must agree with the first, since a job may be random in any process."""
_inherited: list[object] = []
"""Keeps all of the caller's objects alive in its fork, since freeing one could delete or flush the caller's files."""


def refuse_another_job(build: Build, surroundings: Surroundings, unsteady: Sequence[str]) -> None:
    """Raises BadInput if the job is another one here than in a fresh process.

    If the two cannot be compared, it raises only for globals of the caller's that are `unsteady` from import to import.
    """
    is_alike = _compare(build, surroundings)
    if is_alike is False:
        stale = "\nIf you have edited a module since you imported it, use importlib.reload."
        raise BadInput(
            "The job depends on something that this process has told a library, such as a flag, a default or a seed. "
            "A job file runs in a fresh process, and would not see that.\nMake the setting in the job's file, from "
            f"`settings`, or build the job here and pass the meshcut.Job.{stale * bool(build.shared)}"
        )
    if is_alike is None and unsteady:
        raise BadInput(
            f"Each import gives {', '.join(unsteady)} another value, and may give another job. A job file runs in a "
            "fresh process, and would not have this process's.\nSeed it, give it in `settings`, or pass a meshcut.Job."
        )


def _compare(build: Build, surroundings: Surroundings) -> bool | None:
    """Returns whether a fork builds the job that a fresh process does, or None if that is not known."""
    # JAX cannot compile in a fork once it has started its threads. Inside a trace, it does not need to.
    bridge = sys.modules.get("jax._src.xla_bridge")
    builds_in_trace = bool(bridge and bridge.backends_are_initialized())

    def ask(child: Child, guide: Outline | None = None) -> Outline | None:
        with contextlib.closing(child), contextlib.suppress(MeshcutError):
            return child.call(partial(_outline_here, build, surroundings, builds_in_trace, guide))
        return None

    with contextlib.ExitStack() as stack:
        try:
            fork = stack.enter_context(contextlib.closing(Child(surroundings, is_fork=True)))
        except (OSError, AssertionError):  # There is no memory for it, or this is a daemon of `multiprocessing`.
            return None
        if not (fresh := ask(stack.enter_context(contextlib.closing(Child(surroundings))))):
            return None
        build = build._replace(batches=fresh.batches)
        if not (own := ask(fork, fresh)):
            return None
    if own.is_like(fresh):
        return True
    return False if all(fresh.is_like(ask(Child(surroundings))) for _ in range(CONFIRMATIONS)) else None


def _outline_here(
    build: Build, surroundings: Surroundings, builds_in_trace: bool, guide: Outline | None
) -> Outline | None:
    """Runs in the child. A thread of its own leaves out the blocks that the caller is in, such as `torch.no_grad`."""

    def outline() -> Outline | None:
        from meshcut.api.job_outline import outline_of

        return outline_of(build, surroundings.jax_settings, builds_in_trace, guide)

    gc.unfreeze()
    _inherited.extend(gc.get_objects())
    sys.stdout = sys.stderr = open(os.devnull, "w")  # noqa: SIM115  (the job's own process shows what it prints)
    for descriptor in (1, 2):
        os.dup2(sys.stdout.fileno(), descriptor)
    warnings.simplefilter("ignore")
    os.environ["JAX_PLATFORMS"] = "cpu"
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    with orphans.ended_with_this_command():
        result, worked_s = ThreadPoolExecutor(1).submit(contextvars.copy_context().run, outline), -1.0
        while not wait([result], _POLL_S).done:
            if time.process_time() > worked_s + _LEAST_WORK_S:
                signal.alarm(IDLE_LIMIT_S)
            worked_s = time.process_time()
    return None if result.exception() else result.result()
