"""Repeated steps, by which `--audit` finds a machine that computes wrongly: what workers are asked, and what they find.

A worker runs such a step twice from the same state and batch. Each run leaves a *trail*, with a checksum of what the
worker gave to each collective and of what it received. A wrong bit soon spreads to every rank, but only where it arose
does something that was given differ before anything that was received. So each worker judges its own trails, and none
crosses the network. If rank 1 goes wrong before its second collective:

    rank   given   received   given     received   results
    0      same    same       same      DIFFERS    differ      it was sent something wrong
    1      same    same       DIFFERS   differs    differ      it is the origin

The workers then wait. The leader lets the step count as finished, or has it run a third time
(coordinator/corruption.py).
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import xxhash

DEFAULT_SHARE = 0.01
"""The share of the steps that are repeated, unless `--audit` says otherwise."""
SELF_TEST_EVERY = 1000
"""Devices run the self-test (backends/self_test.py) in a generation's first step, and in each multiple of this."""
RECEIVED = 1
"""The bit of a trail's 32-bit entry that says which kind it is (native/common/trail.h)."""


class Repeats(msgspec.Struct, frozen=True, array_like=True):
    """The granted steps that are to be repeated. Workers do nothing after one until it has left this list."""

    steps: tuple[int, ...] = ()
    disputed: int | None = None
    """The one among them whose two runs differed somewhere, and which is to be run a third time."""


class Run(NamedTuple):
    """What one run of a step has left on one worker."""

    trail: bytes | None
    """It is None if the device cannot keep one. The worker is then never taken for the origin."""
    state: int
    """A hash of the new state."""
    metrics: int = 0
    """A hash of the step's other results."""


class Checks(msgspec.Struct, frozen=True, omit_defaults=True):
    """What one worker, a machine or the whole mesh has found in one step."""

    runs: int = 1
    """How often the step has been run."""
    odd_runs: frozenset[int] = frozenset()
    """The runs, counted from 1, whose results are not those of the last."""
    origins: tuple[int, ...] = ()
    """The ranks that made different bits from the same inputs."""
    decayed: tuple[int, ...] = ()
    """The ranks whose state changed in memory between the step before and this one."""
    answers: dict[int, int] = {}
    """Each rank's answer to the self-test, if that was due."""
    self_test_s: float = 0.0
    """The longest time that it took."""

    @staticmethod
    def merge(parts: Sequence["Checks"]) -> "Checks":
        """Combines what several workers or machines have found in the same step."""
        return Checks(
            runs=min(part.runs for part in parts),
            odd_runs=frozenset(run for part in parts for run in part.odd_runs),
            origins=tuple(sorted(rank for part in parts for rank in part.origins)),
            decayed=tuple(sorted(rank for part in parts for rank in part.decayed)),
            answers={rank: answer for part in parts for rank, answer in part.answers.items()},
            self_test_s=max(part.self_test_s for part in parts),
        )


class Checked(msgspec.Struct, frozen=True, tag=True):
    """A worker's message to its agent. It comes before the step's StepDone, and once more after a third run."""

    generation: int
    step: int
    checks: Checks


class ExtraRunDone(msgspec.Struct, frozen=True, tag=True):
    """Reports the end of a first or a third run, which no StepDone does.

    A worker that has diverged may end a run in which the others wait for ever. That stall counts from now, although the
    worker goes on computing. `step` is the one that the mesh has yet to compute, so after a third run it is the next.
    """

    generation: int
    step: int


class ExtraRunStall(msgspec.Struct, frozen=True, array_like=True):
    """A machine's `Stall` in such a run, once some worker there has ended it."""

    lasted_s: float
    since: float
    is_over: bool
    """Whether all its workers have ended it."""


def compare(rank: int, runs: Sequence[Run]) -> Checks:
    """Returns what a worker's runs of one step show."""
    *earlier, last = runs
    odd = (number for number, run in enumerate(earlier, 1) if (run.state, run.metrics) != (last.state, last.metrics))
    is_origin = any(_parted_by_itself(run, last) for run in earlier)
    return Checks(len(runs), frozenset(odd), (rank,) if is_origin else ())


def _parted_by_itself(one: Run, other: Run) -> bool:
    """Returns whether two runs first differ in something that the worker made, and not in what it received."""
    if one.trail is None or other.trail is None:
        return False
    if one.trail == other.trail:
        return one != other
    entries = zip(memoryview(one.trail).cast("I"), memoryview(other.trail).cast("I"), strict=False)
    # If one trail only goes on for longer, the worker has decided by itself to issue more collectives.
    return next((not (first | second) & RECEIVED for first, second in entries if first != second), True)


def is_due(step: int, share: float) -> bool:
    """Returns whether this is one of the steps that make up the share.

    The nth lies in the second half of the nth stretch of 1 / share steps, so a short run has none. Its place there is
    irregular, so that a fault with a period of its own cannot always fall between them.
    """
    if not share:
        return False
    number = math.floor((step - 1) * share + 1e-9) + 1
    earlier = xxhash.xxh32_intdigest(b"%d" % number) % max(int(0.5 / share), 1)
    return step == math.ceil(number / share - 1e-9) - earlier


def has_self_test(step: int, start: int) -> bool:
    """Returns whether devices run the self-test in this step of a generation that began after the step `start`."""
    return step == start + 1 or step % SELF_TEST_EVERY == 0


class MachineChecks:
    """Adds up the checks of one machine's workers, and keeps them until the leader has finished with their step."""

    def __init__(self, workers: int) -> None:
        self.by_step: dict[int, Checks] = {}
        self._workers = workers
        self._parts: dict[int, list[Checks]] = {}

    def add(self, message: Checked) -> bool:
        """Takes a worker's checks, and returns whether they were the last for their step."""
        parts = self._parts.setdefault(message.step, [])
        parts.append(message.checks)
        if is_last := len(parts) == self._workers:
            self.by_step[message.step] = Checks.merge(self._parts.pop(message.step))
        return is_last

    def forget_until(self, finished: int) -> None:
        """Drops the checks of the steps that the leader counts as finished."""
        self.by_step = {step: checks for step, checks in self.by_step.items() if step > finished}
