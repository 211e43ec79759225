"""Shows what the compiler is doing while the user waits for a plan. The stages are its log messages at level INFO."""

import logging
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import TYPE_CHECKING

from meshcut.support.units import describe_bytes
from meshcut.support.watchers import watching_builds

if TYPE_CHECKING:
    from meshcut.compiler.planned_function import PlannedFunction

QUIET_FOR_S = 10
"""Without a terminal, stages are printed only once planning has taken this long."""
PROMPT_S = 1
"""The same for a command that does nothing but plan."""


class _Stages(logging.Handler):
    def __init__(self, show: Callable[[str, float], None], warn: Callable[[str], None]):
        super().__init__(logging.INFO)
        self._show, self._warn, self._started_s = show, warn, time.monotonic()

    def emit(self, record: logging.LogRecord) -> None:
        # Python prints warnings itself only while there is no handler.
        if record.levelno >= logging.WARNING or hasattr(record, "is_finding"):
            self._warn(record.getMessage())
        else:
            self._show(record.getMessage(), time.monotonic() - self._started_s)


@contextmanager
def planning_progress(
    say: Callable[[str], None] | None = None, is_prompt: bool = False, is_over: Callable[[], bool] = bool
) -> Iterator[None]:
    """Shows the current stage beside a spinner if standard error is a terminal, and otherwise as lines there.

    A command that has a display of its own passes `say`, which is then given those lines. An accelerator's compiler
    takes a minute to certify a plan, so the plan's estimates are shown first. No stage is shown once it `is_over`.
    """
    unsaid = ["Loading the job"]

    def say_now(line: str) -> None:
        (say or partial(print, file=sys.stderr))(line)

    def say_if_slow(stage: str, elapsed_s: float) -> None:
        unsaid[:] = [stage]
        if elapsed_s >= (PROMPT_S if is_prompt else QUIET_FOR_S) and not is_over():
            say_now(f"Planning, {elapsed_s:.0f} s so far: {stage}")

    def say_estimate(planned: "PlannedFunction", cap_bytes: int | None) -> None:
        from meshcut.report.plan_time import predicted_mfu, time_spent  # This imports JAX, which `train` puts off.

        if planned.target.accelerator and planned.estimated_bytes:  # A stored plan has no estimate.
            size = describe_bytes(planned.estimated_bytes)
            speed = time_spent(planned).describe(planned.target, predicted_mfu(planned))
            say_now(f"Estimate: {speed} A device should hold about {size}, which XLA is now checking.")

    loggers = [logging.getLogger(f"meshcut.{package}") for package in ("job", "frontend", "compiler")]
    with ExitStack() as stack:
        stack.enter_context(watching_builds(say_estimate))
        if not loggers[0].isEnabledFor(logging.INFO):  # With -v, the same messages are shown already.
            spins = sys.stderr.isatty() and not say
            handler = _Stages(_spinner(stack) if spins else say_if_slow, say_now)
            if is_prompt and not spins:
                timer = threading.Timer(PROMPT_S, lambda: say_if_slow(unsaid[0], PROMPT_S))
                timer.start()
                stack.callback(timer.cancel)
            for logger in loggers:
                stack.callback(logger.setLevel, logger.level)
                stack.callback(logger.removeHandler, handler)
                stack.callback(setattr, logger, "propagate", logger.propagate)
                logger.setLevel(logging.INFO)
                logger.propagate = False  # Nobody asked for these records, so a job's own handlers must not get them.
                logger.addHandler(handler)
        yield


def _spinner(stack: ExitStack) -> Callable[[str, float], None]:
    from rich.console import Console
    from rich.text import Text

    status = stack.enter_context(Console(stderr=True).status("Loading the job"))
    return lambda stage, _: status.update(Text(stage))
