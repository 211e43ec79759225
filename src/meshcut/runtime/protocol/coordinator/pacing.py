"""Decides how far ahead workers may run, and which steps they save.

Workers never wait for the coordinator between steps. It grants them a sliding window of steps, together with the save
points in it, and extends the window when half of it has been used. With a window of four steps and a commit every five:

    finished   run_until   saves
           0           4   []
           2           6   [5]
           4           8   [5]
           6          10   [10]     step 5 has been committed

Some steps are also copied into slots (messages/slots.py): as many as `KEEPING_SHARE` of the time pays for.

Saving only copies the state, so no choice made here can change a bit of it.

A step is granted only when every machine has its batch. So workers can always reach the last granted step, and a save
placed there completes even if the data source has stalled or failed.

For the same reason a failed save of the last granted step can be tried again, if the run is stopping or a machine is
leaving. Every try writes the same bytes under the same names. So its files may be deleted only once a later step has
been granted or the generation has ended, since a late deletion could otherwise hit a try that succeeds.
"""

import math
from collections import deque

from meshcut.runtime.protocol.coordinator.repeating import Repeating
from meshcut.runtime.protocol.coordinator.save_cost import SaveCost
from meshcut.runtime.protocol.messages import Grant

MIN_STEPS_AHEAD = 2
MAX_STEPS_AHEAD = 256
TIME_AHEAD_S = 0.25
"""The window holds about this much work, within the limits on its number of steps."""
MAX_OPEN_SAVES = 2
"""Training waits once this many saves are uncommitted, so that slow commits cannot fill the disk."""
MAX_OPEN_QUICK_SAVES = 8
"""The limit for saves that take less time than one window. They are small, and a window may need to hold several."""
HEALING_PATIENCE_S = 5.0
"""Once commits have waited this long for the copies of earlier ones, saves that lack room are skipped."""
LARGE_SHARD_BYTES, SAVING_PATIENCE_S = 32 << 20, 1.0
"""With a shard of this size, a save is skipped if the one before it would hold up the steps for longer than this."""
KEEPING_SHARE = 0.014
"""Filling slots may add this share to the time of a run that has had no failure."""
MOST_EARNED_KEEPS = 2.0
KEEPING_OVERHEAD_S = 0.0005
"""What the messages about one kept step cost a machine."""
SLOW_SAVE_S = 2.0
"""Whoever has been told to leave waits for an earlier save only if that is quicker than this."""
RETRY_SAVE_AFTER_S = 2.0
MAX_TRIES_OF_A_SAVE = 4
"""A stop, or a machine that is leaving, gives up on its save when that has failed this often."""


class CheckpointInterval:
    """Chooses the time between saves and the window's size, from measurements that span all of a run's generations."""

    ASSUMED_UPTIME_S = 600.0
    """The prior for the mean time between failures, which matters until the run has seen some."""
    AFFORDABLE_SHARE = 0.02
    """While the failure rate is uncertain, saves may take this share of the time, to keep a replay short."""
    SHORTEST_S = 1.0

    def __init__(self, now: float) -> None:
        self.cost_s = 0.005
        """The most that the last save can have taken from training, by the machines' account."""
        self.measured_cost = SaveCost()
        self.duration_s = 0.0
        """The time from the end of the last saved step to its commit."""
        self._busy_s: deque[float] = deque([0.0], maxlen=2)
        """How long the last two saves took, without the time for which they waited for an earlier one."""
        self._settled_at = now
        self.step_s = 0.0
        self.fill_s: float | None = None
        """What filling a slot adds to a step on the slowest machine, or None if some machine has no slots."""
        self.failures = 0
        self._began_at = now

    def time_step(self, seconds: float) -> None:
        """Adds a step's duration to the moving average."""
        self.step_s = 0.8 * self.step_s + 0.2 * seconds if self.step_s else seconds

    def time_save(self, began_at: float, now: float) -> None:
        """Notes the duration of a save that has just been committed or abandoned."""
        self.duration_s = now - began_at
        self._busy_s.append(now - max(began_at, self._settled_at))
        self._settled_at = now

    @property
    def steps_ahead(self) -> int:
        """The number of steps in a full window."""
        steps = math.ceil(TIME_AHEAD_S / self.step_s) if self.step_s else 0
        return min(max(steps, MIN_STEPS_AHEAD), MAX_STEPS_AHEAD)

    @property
    def has_long_steps(self) -> bool:
        """Whether every step is followed by a grant."""
        return self.steps_ahead == MIN_STEPS_AHEAD

    @property
    def max_open_saves(self) -> int:
        """How many saves may be granted and not yet settled."""
        return MAX_OPEN_QUICK_SAVES if 0 < self.duration_s < TIME_AHEAD_S else MAX_OPEN_SAVES

    def interval_s(self, now: float) -> float:
        """Returns the time between saves. Young's formula balances their cost against the work lost to failures.

        It needs the time between failures, which lies between what the run has seen and that plus the prior. Within
        the range that this leaves, the interval is as short as is affordable. It also leaves the disk time to finish,
        judged by the quicker of the last two saves, because one stall says nothing about the next save.
        """
        cost_s = self.measured_cost.within(self.cost_s)
        shortest_s, longest_s = (math.sqrt(2 * cost_s * uptime_s) for uptime_s in self._uptimes_s(now))
        chosen_s = min(max(cost_s / self.AFFORDABLE_SHARE, shortest_s), longest_s)
        return max(chosen_s, 1.5 * min(self._busy_s), self.SHORTEST_S)

    def steps_between_keeps(self, now: float) -> float:
        """Returns how many steps pay for one that is kept. Once the run has failed, Young's formula may allow fewer."""
        if self.fill_s is None:
            return math.inf
        cost_s = self.fill_s + KEEPING_OVERHEAD_S
        interval_s = cost_s / KEEPING_SHARE
        if self.failures:
            interval_s = min(interval_s, math.sqrt(2 * cost_s * self._uptimes_s(now)[1]))
        if not self.step_s:
            return 1 if interval_s <= self.SHORTEST_S else math.inf
        return interval_s / self.step_s

    @property
    def fewest_between_keeps(self) -> float:
        """Short steps are kept only once in a window, since the older slot is freed by the grant that follows."""
        return 1 if self.has_long_steps else TIME_AHEAD_S / self.step_s

    def is_worth_a_commit(self, steps: int) -> bool:
        """Returns whether to commit this many kept steps, and not run them again. Later steps run meanwhile."""
        return (steps + MAX_STEPS_AHEAD) * self.step_s + self.SHORTEST_S >= min(self._busy_s)

    def _uptimes_s(self, now: float) -> tuple[float, float]:
        seen_s = (now - self._began_at) / (1 + self.failures)
        return seen_s, seen_s + self.ASSUMED_UPTIME_S / (1 + self.failures) ** 2


class BucketInterval(CheckpointInterval):
    """The interval for a bucket, where a save also takes the machines' links and is billed by the request."""

    LARGEST_SHARE = 0.005
    SHORTEST_S = 5.0

    def interval_s(self, now: float) -> float:
        return max(super().interval_s(now), self.cost_s / self.LARGEST_SHARE)


class Keeps:
    """The granted steps that are to be copied into slots, until each has finished."""

    def __init__(self) -> None:
        self.steps: list[int] = []
        self._last = 0
        self._earned = 1.0
        """How many more keeps the steps so far have paid for."""

    def grant(self, step: int, every: float, fewest: float, last_save: int) -> None:
        """Decides on a step that is being granted. One in `every` is kept, and never two within `fewest` steps.

        A save serves as well, so a keep that is due soon after one is put off, unless most steps can be kept.
        """
        self._earned = min(self._earned + 1 / every, MOST_EARNED_KEEPS)
        usual_gap = max(every, fewest)
        is_clear_of_save = usual_gap <= 2 or step - last_save >= usual_gap / 2
        if self._earned >= 1 and step - self._last >= max(fewest, every / 2) and is_clear_of_save:
            self.steps.append(step)
            self._last, self._earned = step, self._earned - 1

    def decide(self, step: int) -> bool:
        """Takes a step off the list, and returns whether it was there."""
        if was_granted := step in self.steps:
            self.steps.remove(step)
        return was_granted


class StepWindow:
    """The steps and saves that have been granted in one generation.

    `every` is the user's commit interval in steps. If it is None, `interval` chooses the saves. The multiples of
    `keep_every` are saved in any case. With `may_skip`, other saves are left out while an earlier one is slow.
    """

    def __init__(
        self,
        committed: int | None,
        last_step: int,
        every: int | None,
        interval: CheckpointInterval,
        keep_every: int | None = None,
        may_skip: bool = False,
    ) -> None:
        self.finished = self.run_until = committed or 0
        self.settled = -1 if committed is None else committed
        """The last step whose save has been committed or abandoned, or -1 if there is none."""
        self.last_step = last_step
        self.saves: list[int] = [0] if last_step == 0 and committed is None else []
        """The steps whose saves have been granted and have not been settled yet."""
        self.abandoned: int | None = None
        """The step of the last settled save, if that failed and is not being tried again."""
        self.save_retries = 0
        """How often a failed save has been asked for again. Agents hear of each retry only once it is due."""
        self.why_skipped = ""
        """Why a save that was due was first left out, so that the steps need not wait."""
        self._may_skip = may_skip
        self.repeating = Repeating()
        self.keeps = Keeps()
        self._is_closed = False
        self._healing_since: float | None = None
        self._granted_retries = 0
        self._retry_at = 0.0
        self._failed_tries = (0, 0)
        """The last step whose save failed, and how often it has."""
        self._settled_before = self.settled
        self._every, self._keep_every = every, keep_every
        self._interval = interval
        self._wanted: set[int] = set()
        self._last_save = self.finished
        self._began_with: int | None = None
        """The uncommitted step from which the window began, if it did."""
        self._finished_at: float | None = None
        self._opened_at = math.inf
        self._save_began_at: dict[int, float] = {}
        self._beside: int | None = None
        """The newest save that was open when a step last finished."""
        interval.measured_cost.forget_steps()

    @property
    def grant(self) -> Grant:
        """The window as it is sent to the agents."""
        return Grant(
            self.run_until,
            tuple(self.saves),
            self.finished,
            self.settled,
            self._granted_retries,
            repeats=self.repeating.repeats,
            keeps=tuple(self.keeps.steps),
        )

    @property
    def may_go_on(self) -> bool:
        """Whether any further step may be granted."""
        return self.run_until < self.last_step and not self._is_closed

    def begin_uncommitted(self, step: int, saves_it: bool, may_go_on: bool = False) -> None:
        """Moves a new window to a step that the run has not committed. Unless it `may_go_on`, steps wait for that."""
        self.finished = self.run_until = self._last_save = self._began_with = step
        self.saves = [step] if saves_it or step == self.last_step else []
        if not may_go_on:
            self.save_at(step)

    def save_at(self, step: int) -> None:
        """Asks for a save of this step when it is granted. The step after it then waits until the save has settled."""
        self._wanted.add(step)

    def is_wanted(self, step: int) -> bool:
        """Returns whether `save_at` has asked for this step, so that no later save may come to make up for it."""
        return step in self._wanted

    def save_soon(self) -> int:
        """Adds a save of the last granted step, which no worker can be past, and returns that step.

        If that step's save has failed already, it is tried again.
        """
        if self.run_until == self.abandoned:
            self.abandoned, self.settled = None, self._settled_before
            self.save_retries += 1
        if self.run_until > self.settled and self.run_until not in self.saves:
            self.saves.append(self.run_until)
            self._last_save = self.run_until
        return self.run_until

    @property
    def may_try_again(self) -> bool:
        """Whether the last granted step's save has failed, and has tries left."""
        return self.abandoned == self.run_until and self._failed_tries[1] < MAX_TRIES_OF_A_SAVE

    def grant_retry(self, now: float) -> bool:
        """Adds the next try of a failed save to the grant, once the disk has had some time. Returns whether it did."""
        if self._granted_retries == self.save_retries or now < self._retry_at:
            return False
        self._granted_retries = self.save_retries
        return True

    def save_before_failure(self, step: int) -> bool:
        """Saves `step` because the next one cannot run. Returns whether that changed the saves already granted."""
        self.save_at(step)
        if step != self.run_until or step == self._last_save:
            return False
        self.save_soon()
        return True

    def ends_with(self, save: int | None) -> bool:
        """Returns whether this step is saved or being saved, and nothing has been granted beyond it."""
        return save == self.run_until and (save in self.saves or save == self.settled)

    def superseded_saves(self, now: float) -> set[int]:
        """Returns the slow saves that would only put off the one of the last granted step."""
        began_at = min(self._save_began_at.values(), default=now)
        if self.run_until not in self.saves or max(self._interval.duration_s, now - began_at) < SLOW_SAVE_S:
            return set()
        return {step for step in self.saves[:-1] if step != self._began_with and not self._is_irreplaceable(step)}

    def stop_soon(self) -> None:
        """Makes the last granted step the run's last, and saves it."""
        self.last_step = self.save_soon()

    def close_at_finished(self) -> None:
        """Takes back the unfinished steps, and grants no more. The workers must be unable to finish the next one."""
        self.run_until, self._is_closed = self.finished, True
        self.saves = [step for step in self.saves if step <= self.finished]

    def finish(self, now: float, step: int) -> None:
        """Notes that every worker has finished the steps up to this one."""
        beside = max((save for save in self.saves if save < step), default=self._beside)
        if self._finished_at is not None:
            self._interval.time_step((now - self._finished_at) / (step - self.finished))
            self._interval.measured_cost.time_steps(step - self.finished, now - self._finished_at, beside)
        self._beside = max((save for save in self.saves if save <= step), default=None)
        self._save_began_at |= {save: now for save in self.saves if self.finished < save <= step}
        self.finished, self._finished_at = step, now

    def settle(self, now: float, step: int, is_committed: bool = True) -> None:
        """Notes that this step's save has been committed or abandoned."""
        self.abandoned = None if is_committed else step
        if not is_committed:
            failed_step, tries = self._failed_tries
            self._failed_tries = step, (tries if step == failed_step else 0) + 1
            self._retry_at = now + RETRY_SAVE_AFTER_S
        self._interval.time_save(self._save_began_at.pop(step, now), now)
        self.saves.remove(step)
        self._settled_before, self.settled = self.settled, step

    def note_healing(self, now: float, is_healing: bool) -> None:
        """Notes whether some machine is restoring its copies of the kept commits, for which every commit waits."""
        if not is_healing:
            self._healing_since = None
        elif self._healing_since is None:
            self._healing_since = now

    def extend(self, now: float, batches_until: int, may_end_soon: bool = False, computed: int = 0) -> bool:
        """Grants more steps, up to `batches_until`, once half of the last grant is used. Returns whether it did.

        If the generation may end soon, long steps are granted one by one, since each that is granted has to be run.
        `computed` is the last step that the workers have run, if its report waits for the commit of a rescue.
        """
        self._opened_at = min(self._opened_at, now)
        reached = self.finished
        if self._began_with in self.saves and now - self._opened_at >= SLOW_SAVE_S:
            reached = min(max(computed, reached), reached + MAX_STEPS_AHEAD)
        ahead = min(self._interval.steps_ahead, batches_until - reached)
        if may_end_soon and self._interval.step_s > TIME_AHEAD_S:
            ahead = min(ahead, 1)
        if self._granted_retries < self.save_retries:
            return False  # Workers that went on could no longer save the step again.
        if self._is_closed or self.run_until - reached > ahead // 2:
            return False
        before, between_keeps = self.run_until, self._interval.steps_between_keeps(now)
        for step in range(before + 1, min(reached + ahead, self.last_step) + 1):
            if step - 1 in self._wanted and step - 1 in self.saves:
                break  # This step is expected to fail, which would abandon the save before it.
            has_room = len(self.saves) < self._interval.max_open_saves and not self._comes_too_soon(now, step)
            if has_room and (self._must_save(step) or self._is_worth_saving(now, step)):
                self.saves.append(step)
                self._last_save = step
            elif self._must_save(step):
                if not (reason := self._reason_to_skip(now, step)):
                    break
                self.why_skipped = self.why_skipped or reason
            self.repeating.grant(step, self._may_hold_up_repeat(step))
            self.keeps.grant(step, between_keeps, self._interval.fewest_between_keeps, self._last_save)
            self.run_until = step
        return self.run_until > before

    def _may_hold_up_repeat(self, step: int) -> bool:
        """Returns whether a slow save may be using the snapshot, which this step's repeat needs, for another state."""
        is_brief = 0 < self._interval.duration_s < TIME_AHEAD_S
        return not is_brief and step - 1 not in self.saves and any(save < step for save in self.saves)

    def _must_save(self, step: int) -> bool:
        return self._is_irreplaceable(step) or (self._every is not None and step % self._every == 0)

    def _is_irreplaceable(self, step: int) -> bool:
        """Returns whether a save of a later step would not do in place of this one's."""
        is_milestone = self._keep_every is not None and step % self._keep_every == 0
        return step == self.last_step or step in self._wanted or is_milestone

    def _reason_to_skip(self, now: float, step: int) -> str:
        """Returns why a save that is due is left out, or "" if the steps are to wait until it has its turn."""
        if self._is_irreplaceable(step):
            return ""
        if self._healing_since is not None and now - self._healing_since >= HEALING_PATIENCE_S:
            return "the kept commits are being copied again; until then steps go on unsaved"
        if self._comes_too_soon(now, step):
            what = f"step {step} is not saved, since the save of step {self.saves[-1]} would hold up the steps"
            return f"{what}; such saves are left out, but for the multiples of --keep-every"
        return ""

    def _comes_too_soon(self, now: float, step: int) -> bool:
        """Returns whether a save may be left out, and an earlier one is expected to last well beyond its step.

        A save takes as long as the last one did. One that is overdue is taken to need as much again as it is late.
        """
        if not (self._may_skip and self.saves) or self._is_irreplaceable(step):
            return False
        usual_s, step_s = self._interval.duration_s, self._interval.step_s
        if self._every is None and not usual_s:
            return True

        def left_s(save: int) -> float:
            if save > self.finished:
                return (save - self.finished) * step_s + usual_s
            age_s = now - self._save_began_at.get(save, self._opened_at)
            return usual_s - age_s if age_s < usual_s else age_s - usual_s - SLOW_SAVE_S

        return max(map(left_s, self.saves)) > (step - self.finished) * step_s + SAVING_PATIENCE_S

    def _is_worth_saving(self, now: float, step: int) -> bool:
        """Returns whether this step ends nearer to when the next save is due than the step after it would.

        A new leader has measured no save, and would otherwise ask for one that has to wait for the rescue's.
        """
        if self._began_with in self.saves:
            return False
        since_s = (step - self._last_save + 0.5) * self._interval.step_s
        return self._every is None and since_s >= self._interval.interval_s(now)
