"""One machine's part in one generation. It adds up what the workers report, so that the coordinator hears it once."""

from collections import Counter

from meshcut.checkpoint.shards import digest
from meshcut.runtime.protocol.messages import (
    BatchesReady,
    Fault,
    Feed,
    Lease,
    NanChanges,
    Pace,
    SaveReport,
    Start,
    StepDone,
    StepMetrics,
)
from meshcut.runtime.protocol.nans import add_changes

SETTLING_S = 0.5


def merge_reports(reports: list[SaveReport]) -> SaveReport:
    return SaveReport(
        step=reports[0].step,
        checksums={rank: checksum for report in reports for rank, checksum in report.checksums.items()},
        error=next((report.error for report in reports if report.error), None),
        cost_s=max(report.cost_s for report in reports),
        sent_bytes=max(report.sent_bytes for report in reports),
        process_bytes=max(report.process_bytes for report in reports),
        busiest=max(report.busiest for report in reports),
        least_busy_s=min(report.least_busy_s for report in reports),
        digest_share=digest.combine(report.digest_share for report in reports),
    )


class MachineProgress:
    def __init__(self, now: float, generation: int, ranks: tuple[int, ...], start: Start, pace: Pace) -> None:
        self.generation = generation
        self.ranks = ranks
        self.start = start
        self.pace = pace
        self.finished = start.step
        self.fault: Fault | None = None
        self.metrics: list[StepMetrics] = []
        self.nan_changes: dict[int, NanChanges] = {}
        self.copying: dict[int, SaveReport] = {}
        self.saves: dict[int, SaveReport] = {}
        self.moved_at = self._began_at = now
        self._done: Counter[int] = Counter()
        self._written: dict[int, list[SaveReport]] = {}
        self._ordered = start.step
        self.feeder_restarts = 0
        """How often the feeder has been restarted for being stuck on the batch that it is making."""
        self._fed = BatchesReady(generation, start.step)

    @property
    def batches_until(self) -> int:
        """The last step whose batch is ready."""
        return self._fed.step

    @property
    def batch_error(self) -> str | None:
        """Why the batch after `batches_until` cannot be made."""
        return self._fed.error

    @property
    def is_making_batch(self) -> bool:
        return self._fed.step < self._ordered and not self._fed.error

    @property
    def awaits_batch(self) -> bool:
        """Whether this machine's workers are idle because their next batch is still being made."""
        return self.finished == self._fed.step and self.is_making_batch

    @property
    def awaited_save(self) -> int | None:
        """The step of this machine's oldest unfinished save, if its workers can go no further until that is done."""
        at_limit = self.finished == self.pace.run_until or self.finished in self.pace.saves
        unfinished = (step for step in self.pace.saves if step <= self.finished and step not in self.saves)
        return next(unfinished, None) if at_limit and self.finished == self.pace.finished else None

    def has_settled_in(self, now: float) -> bool:
        return self.finished > self.start.step and now - self._began_at >= SETTLING_S

    def permit(self, lease_until: float) -> Lease:
        return Lease(self.generation, lease_until, self.pace.run_until, self.pace.saves)

    def set_pace(self, now: float, pace: Pace) -> None:
        if pace != self.pace:
            self.pace, self.moved_at = pace, now
            self.metrics = [metrics for metrics in self.metrics if metrics.step > pace.finished]
            self.nan_changes = {step: changes for step, changes in self.nan_changes.items() if step > pace.finished}
            self.saves = {step: report for step, report in self.saves.items() if step > pace.settled}

    def step_done(self, now: float, done: StepDone) -> bool:
        """Whether that was the last worker of this machine to finish the step."""
        if done.metrics:
            self.metrics.append(done.metrics)
        if done.nan_changes:
            self.nan_changes[done.step] = add_changes([self.nan_changes.get(done.step, {}), done.nan_changes])
        self._done[done.step] += 1
        if self._done[done.step] < len(self.ranks):
            return False
        del self._done[done.step]
        self.finished, self.moved_at = done.step, now
        return True

    def written(self, report: SaveReport) -> SaveReport | None:
        """The machine's report, once every worker has made its own."""
        reports = self._written.setdefault(report.step, [])
        reports.append(report)
        return merge_reports(self._written.pop(report.step)) if len(reports) == len(self.ranks) else None

    def order_batches(self, batches_ahead: int, last_step: int) -> Feed | None:
        """A batch's slot is free when every worker here has finished its step. Slots are refilled in bulk."""
        last = min(self.finished + batches_ahead, last_step)
        if self._fed.error or last <= self._ordered or self._ordered - self.finished > max(batches_ahead // 2, 2):
            return None
        first, self._ordered = self._ordered + 1, last
        return Feed(self.generation, self.ranks, first, last)

    def fed(self, fed: BatchesReady) -> bool:
        """Notes the feeder's progress. Returns whether the coordinator may be waiting to hear of it."""
        was_the_limit, self._fed = self._fed.step <= self.pace.run_until, fed
        self.feeder_restarts = 0
        return was_the_limit or fed.step == self._ordered or fed.error is not None

    def give_up_batch(self, reason: str) -> None:
        """Treats the batch that is being made as one that raised an error."""
        self._fed = BatchesReady(
            self.generation, self._fed.step, f"cannot make the batch of step {self._fed.step + 1}: {reason}"
        )

    def feeder_replaced(self) -> None:
        self._ordered = self._fed.step

    def starved(self) -> str | None:
        """Why the next step has no batch, once every step before it has been saved."""
        return self._fed.error if self._fed.step <= max(self.pace.settled, self.start.step) else None
