"""How far ahead workers may run, and where they save.

Workers never wait for the coordinator between steps. They are granted a few steps at a time, together with the
save points among them. Saving only copies the state, so no choice made here can change a bit of it.

A step is granted only when every machine has its batch. So workers can always reach the last granted step, and a
save placed there completes even if the data source has stalled or failed.
"""

import math

from meshcut.runtime.protocol.messages import Grant

MIN_STEPS_AHEAD = 2
MAX_STEPS_AHEAD = 256
TIME_AHEAD_S = 0.25
MAX_OPEN_SAVES = 2
"""Training waits, rather than fill the disk, when commits fall this far behind."""
MAX_OPEN_QUICK_SAVES = 8
"""Saves that are over within the time of one grant are small, and a grant may need to hold several."""


class CheckpointInterval:
    """What a run has measured of itself, over all its generations."""

    ASSUMED_UPTIME_S = 600.0
    SHORTEST_S = 1.0

    def __init__(self, now: float) -> None:
        self.cost_s = 0.005
        self.duration_s = 0.0
        """From the end of a step to its commit."""
        self.step_s = 0.0
        self.failures = 0
        self._began_at = now

    def time_step(self, seconds: float) -> None:
        self.step_s = 0.8 * self.step_s + 0.2 * seconds if self.step_s else seconds

    @property
    def steps_ahead(self) -> int:
        steps = math.ceil(TIME_AHEAD_S / self.step_s) if self.step_s else 0
        return min(max(steps, MIN_STEPS_AHEAD), MAX_STEPS_AHEAD)

    @property
    def max_open_saves(self) -> int:
        return MAX_OPEN_QUICK_SAVES if 0 < self.duration_s < TIME_AHEAD_S else MAX_OPEN_SAVES

    def interval_s(self, now: float) -> float:
        """Young's rule, which balances the cost of saving against the work that a failure loses."""
        between_failures_s = (now - self._began_at + self.ASSUMED_UPTIME_S / (1 + self.failures)) / (1 + self.failures)
        return max(math.sqrt(2 * self.cost_s * between_failures_s), 1.5 * self.duration_s, self.SHORTEST_S)


class StepWindow:
    """Lives for one generation."""

    def __init__(self, committed: int | None, last_step: int, every: int | None, interval: CheckpointInterval) -> None:
        self.finished = self.run_until = committed or 0
        self.settled = -1 if committed is None else committed
        self.last_step = last_step
        self.saves: list[int] = [0] if last_step == 0 else []
        """Granted, and not settled yet."""
        self._every = every
        self._interval = interval
        self._wanted: set[int] = set()
        self._last_save = self.finished
        self._finished_at: float | None = None
        self._save_began_at: dict[int, float] = {}

    @property
    def grant(self) -> Grant:
        return Grant(self.run_until, tuple(self.saves), self.finished, self.settled)

    def save_at(self, step: int) -> None:
        self._wanted.add(step)

    def save_soon(self) -> int:
        """Saves the last step that was granted, which no worker can be past, and returns it."""
        if self.run_until > self.settled and self.run_until not in self.saves:
            self.saves.append(self.run_until)
            self._last_save = self.run_until
        return self.run_until

    def save_before_failure(self, step: int) -> bool:
        """Saves `step` because the next one cannot run. Returns whether that changed the saves already granted."""
        self.save_at(step)
        if step != self.run_until or step == self._last_save:
            return False
        self.save_soon()
        return True

    def ends_with(self, save: int | None) -> bool:
        """Whether nothing has been granted beyond this save."""
        return save == self.run_until and (save in self.saves or save == self.settled)

    def stop_soon(self) -> None:
        self.last_step = self.save_soon()

    def finish(self, now: float, step: int) -> None:
        if self._finished_at is not None:
            self._interval.time_step((now - self._finished_at) / (step - self.finished))
        self._save_began_at |= {save: now for save in self.saves if self.finished < save <= step}
        self.finished, self._finished_at = step, now

    def settle(self, now: float, step: int) -> None:
        self._interval.duration_s = now - self._save_began_at.pop(step, now)
        self.saves.remove(step)
        self.settled = step

    def extend(self, now: float, batches_until: int) -> bool:
        """Grants more steps, up to `batches_until`, once half of the last grant is used. Returns whether it did."""
        ahead = min(self._interval.steps_ahead, batches_until - self.finished)
        if self.run_until - self.finished > ahead // 2:
            return False
        before = self.run_until
        for step in range(before + 1, min(self.finished + ahead, self.last_step) + 1):
            if step - 1 in self._wanted and step - 1 in self.saves:
                break  # This step is expected to fail, which would abandon the save before it.
            has_room = len(self.saves) < self._interval.max_open_saves
            if self._must_save(step) and not has_room:
                break
            if self._must_save(step) or (has_room and self._is_worth_saving(now, step)):
                self.saves.append(step)
                self._last_save = step
            self.run_until = step
        return self.run_until > before

    def _must_save(self, step: int) -> bool:
        return step == self.last_step or step in self._wanted or (self._every is not None and step % self._every == 0)

    def _is_worth_saving(self, now: float, step: int) -> bool:
        return self._every is None and (step - self._last_save) * self._interval.step_s >= self._interval.interval_s(
            now
        )
