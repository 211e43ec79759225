"""A worker's part in `--audit`: it repeats some steps, and tests its device (protocol/repeats.py)."""

import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, TypeVar

from msgspec.structs import replace

from meshcut.runtime.protocol.repeats import Checked, Checks, ExtraRunDone, Repeats, Run, compare, has_self_test

T = TypeVar("T")

SELF_TEST_TRIES = 3
"""The quickest counts, so that a moment without a core does not make a device look slow."""


@dataclass(frozen=True)
class Stepper(Generic[T]):
    """The worker, as far as repeating needs it. T is what a step returns besides the state."""

    run: Callable[[int], T]
    """Runs a step in the ordinary way."""
    keep_state: Callable[[int], None]
    """Keeps a copy of the state, which is that of the given step."""
    hash_kept: Callable[[], int]
    run_with_trail: Callable[[int, bool], tuple[T, Run]]
    """Runs a step and keeps its trail. If the flag is set, the kept state first replaces the present one."""
    self_test: Callable[[], int]


class Repeater(Generic[T]):
    """Checks the steps of one worker in one generation. `state_hash` is that of the state at `start`, if known."""

    def __init__(
        self,
        stepper: Stepper[T],
        tell: Callable[[Checked | ExtraRunDone], None],
        generation: int,
        rank: int,
        start: int,
        state_hash: int | None,
    ) -> None:
        self.state_hash = state_hash
        """What the present state must hash to, if the step that made it was repeated."""
        self._stepper, self._tell = stepper, tell
        self._generation, self._rank, self._start = generation, rank, start
        self._runs: list[Run] = []

    def step(self, step: int, repeats: Repeats) -> T:
        """Runs a step with the checks that are due, reports those, and returns the step's result."""
        expected, self.state_hash, self._runs = self.state_hash, None, []
        checks = None
        if step in repeats.steps:
            self._stepper.keep_state(step - 1)
            expected = self._stepper.hash_kept() if expected is None else expected
            self._run(step)
            self._tell(ExtraRunDone(self._generation, step))
            result = self._run(step)
            is_intact = self._stepper.hash_kept() == expected  # Only now, since both runs may have read a wrong bit.
            checks = replace(compare(self._rank, self._runs), decayed=() if is_intact else (self._rank,))
        else:
            result = self._stepper.run(step)
        if has_self_test(step, self._start):
            seconds, answer = min(self._timed_self_test() for _ in range(SELF_TEST_TRIES))
            checks = replace(checks or Checks(), answers={self._rank: answer}, self_test_s=seconds)
        if checks:
            self._tell(Checked(self._generation, step, checks))
        return result

    def owes_third_run(self, step: int, repeats: Repeats) -> bool:
        """Returns whether the leader disputes the step that was run last, and has yet to get its third run."""
        return repeats.disputed == step and len(self._runs) == 2

    def run_third(self, step: int) -> None:
        """Runs the disputed step once more, and reports what the three runs show."""
        self._run(step)
        self._tell(ExtraRunDone(self._generation, step + 1))
        self._tell(Checked(self._generation, step, compare(self._rank, self._runs)))

    def _run(self, step: int) -> T:
        result, run = self._stepper.run_with_trail(step, bool(self._runs))
        self._runs.append(run)
        self.state_hash = run.state
        return result

    def _timed_self_test(self) -> tuple[float, int]:
        began_at = time.perf_counter()
        answer = self._stepper.self_test()
        return time.perf_counter() - began_at, answer
