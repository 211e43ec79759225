"""Finds, by bisection, the first gate of a step whose NaNs reach its results (see backends/gates.py).

Every worker makes the same experiments in the same order, because the outcome of each is replicated.
"""

import bisect
from collections.abc import Callable, Sequence
from functools import cache, partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from meshcut.backends.executable import COUNT_NANS, PROBE, Bundle, may_hold_nans
from meshcut.backends.interface import Block, Device
from meshcut.runtime.protocol.findings import FirstNan


class Allowed(NamedTuple):
    """One experiment: which gates let through the NaNs and infinities that their operations make."""

    first: int
    last: int
    """The range of times in which NaNs may be made."""
    last_block: int
    """At the time `last`, only the blocks up to this one may make them."""
    last_infinity: int
    """The last time at which infinities may be made."""


def find_first_nan(spoils: Callable[[Allowed], bool], times: int, devices: int) -> FirstNan:
    """Returns where the first NaN that matters is made. `spoils` runs the step once, and holds if all is allowed."""

    def least(stop: int, experiment: Callable[[int], Allowed], start: int = -1) -> int:
        """Returns the least number for which the results gain a NaN, or `stop` if none below that does."""
        return start + bisect.bisect_left(range(start, stop), True, key=lambda number: spoils(experiment(number)))

    if (time := least(times - 1, lambda last: Allowed(0, last, devices, last))) < 0:
        return FirstNan(time=None)
    # Harmless NaNs from before are left out from here on, unless this one depends on them.
    first = time if spoils(Allowed(time, time, devices, time)) else 0
    block = least(devices, lambda last_block: Allowed(first, time, last_block, time))
    with_infinities = partial(Allowed, first, time, block)
    infinity = None if spoils(with_infinities(-1)) else least(time, with_infinities, start=0)
    return FirstNan(time, block if block >= 0 else None, infinity)


class NanSearch:
    """Runs the experiments on one worker. `arguments` returns the step's anew each time, since a call donates them."""

    def __init__(self, bundle: Bundle, device: Device, arguments: Callable[[], list[Block]]) -> None:
        self._bundle, self._device, self._arguments = bundle, device, arguments
        self._spoilt = cache(self._experiment)
        self._before = self._count(arguments())

    def run(self, times: int, metrics: Sequence[str]) -> tuple[FirstNan, ...]:
        """Searches for the NaN that reaches the state, and for that of the first of these metrics to have one."""
        devices = self._bundle.mesh.size
        spoilt = self._spoilt(Allowed(0, times, devices, times))
        targets = [*[None] * (None in spoilt), *[name for name in metrics if name in spoilt][:1]]
        return tuple(replace(find_first_nan(partial(self._spoils, it), times, devices), metric=it) for it in targets)

    def _spoils(self, target: str | None, allowed: Allowed) -> bool:
        return target in self._spoilt(allowed)

    def _experiment(self, allowed: Allowed) -> list[str | None]:
        """Runs the step, and returns the names of the metrics that have a NaN, and None if the state gains one."""
        device, bundle = self._device, self._bundle
        results = device.call(PROBE, [*self._arguments(), device.put(np.array(allowed, np.int32))])
        metrics = zip(bundle.metrics, map(device.view, results[len(bundle.state) :]), strict=False)
        names = [leaf.name or "value" for leaf, x in metrics if may_hold_nans(leaf.dtype) and np.isnan(x).any()]
        return [*names, *[None] * bool((self._count(results) > self._before).any())]

    def _count(self, blocks: Sequence[Block]) -> np.ndarray:
        counts = self._device.call(COUNT_NANS, blocks[: len(self._bundle.state)])
        return np.array(list(map(self._device.view, counts)))
