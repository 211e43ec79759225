"""Answers "how many devices?" with a row for each of several counts."""

import os
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

from meshcut.backends.executable import Bundle
from meshcut.errors import DoesNotFit
from meshcut.report.plan_time import describe_seconds
from meshcut.report.progress import describe_rate, describe_share
from meshcut.runtime.history.usage import count_tokens
from meshcut.support.units import describe_bytes

CORES_PER_PLAN = 3
"""A plan keeps about this many cores busy, so no more than fit are made at once."""
COLUMNS = ("devices", "mesh", "memory", "step", "tokens/s", "for each", "MFU", "device-hours per 1,000 steps")


class Row(NamedTuple):
    """The plan for one count, or the reason why there is none."""

    devices: int
    bundle: Bundle | None
    refusal: str = ""

    @property
    def tokens_per_s(self) -> float | None:
        """The whole mesh's rate, if the batch has tokens."""
        tokens = count_tokens(self.bundle.batch) if self.bundle else None
        return tokens / self.bundle.predicted_step_s if self.bundle and tokens else None

    @property
    def figures(self) -> dict[str, Any]:
        """The fields that `--json` prints."""
        if not self.bundle:
            return {"devices": self.devices, "fits": False}
        return {"devices": self.devices, **self.bundle.figures, "tokens_per_s": self.tokens_per_s}

    @property
    def cells(self) -> list[str]:
        if not self.bundle:
            return [f"{self.devices:,}", "does not fit"]
        step_s, rate, mfu = self.bundle.predicted_step_s, self.tokens_per_s, self.bundle.predicted_mfu
        sizes = [f"{self.devices:,}", str(self.bundle.mesh), describe_bytes(self.bundle.peak_bytes)]
        rates = [describe_rate(rate), describe_rate(rate / self.devices)] if rate else ["", ""]
        hours = 1000 * step_s * self.devices / 3600
        return [*sizes, describe_seconds(step_s), *rates, describe_share(mfu) if mfu else "", describe_rate(hours)]


def rows_for(counts: Sequence[int], plan: Callable[[int], Bundle], say: Callable[[str], None]) -> list[Row]:
    """Plans for each count. `plan` must use a process of its own, since several run at once."""

    def row(devices: int) -> Row:
        say(f"Planning for {devices:,} devices")
        try:
            return Row(devices, plan(devices))
        except DoesNotFit as refusal:
            return Row(devices, None, str(refusal).splitlines()[0])

    pool = ThreadPoolExecutor(max(len(os.sched_getaffinity(0)) // CORES_PER_PLAN, 1))
    try:
        return list(pool.map(row, counts))
    finally:
        pool.shutdown(wait=False, cancel_futures=True)


def table(rows: Sequence[Row]) -> str:
    """Returns the rows as text, followed by the reason for each count that does not fit."""
    lines = [COLUMNS, *(row.cells for row in rows)]
    widths = [max(len(line[column]) for line in lines if column < len(line)) for column in range(len(COLUMNS))]
    aligned = ["  ".join(map(str.rjust, line, widths)) for line in lines]
    reasons = [f"On {row.devices:,}: {row.refusal}" for row in rows if row.refusal]
    return "\n".join([*aligned, "", "Memory is a bound for each device. The other figures are predictions.", *reasons])
