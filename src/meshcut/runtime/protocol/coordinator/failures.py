"""Decides what follows a generation that has failed: another try, a wait, an early save, a spare, or the run's end."""

from collections.abc import Iterator

from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.coordinator.commits import Commits
from meshcut.runtime.protocol.coordinator.decisions import Decision, End, EndAfter, Reassign, Tell
from meshcut.runtime.protocol.coordinator.generation import GenerationState
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.coordinator.pacing import StepWindow
from meshcut.runtime.protocol.coordinator.retry_policy import RetryPolicy
from meshcut.runtime.protocol.messages import Cause, Fault


class Failures:
    """The leader's policy for failures, and its memory of them."""

    def __init__(self, now: float, membership: Membership, commits: Commits, effects: list[s.Effect]) -> None:
        self.not_before = now
        """The earliest time for the next generation."""
        self.save_before: int | None = None
        """A step to save, because the one after it is likely to fail again."""
        self.overrun: str | None = None
        """How a worker has broken its memory bound, or a batch a rule. The run ends with this, at an earlier step."""
        self._membership, self._commits, self._effects = membership, commits, effects
        self._retries = RetryPolicy()
        self._handled_generation = 0
        self._refused_at = 0
        """The furthest step that was refused memory. Each gets one more try, in a fresh worker."""

    @property
    def keep_coming(self) -> bool:
        """Whether the run keeps failing without getting further."""
        return self._retries.keeps_failing

    def note_progress(self, running: GenerationState) -> None:
        """Forgets the failures that the run has got past."""
        self._retries.progress(self._commits.step or 0, running.window.finished, running.granted_call)

    def take_unhandled(self, failed: GenerationState | None, generation: int) -> tuple[Fault, int] | None:
        """Returns the fault and the step of the generation before this one, unless it has done so before.

        If another coordinator led it, only the agents know them. A fault from before the mesh last ran is history.
        """
        latest = self._commits.log.retained.latest if self._commits.log else None
        oldest = max(self._handled_generation + 1, self._membership.stepped_in, latest.generation if latest else 0)
        statuses = (member.status for member in self._membership.working if member.status.joined >= oldest)
        failure = next(((status.fault, status.finished + 1) for status in statuses if status.fault), None)
        if failed and failed.fault:
            failure = failed.fault, failed.fault.step or failed.window.finished + 1
        if failure:
            self._handled_generation = generation - 1
        return failure

    def stop_for_overrun(self, reason: str, window: StepWindow) -> Iterator[Decision]:
        """Ends the run with the steps that are granted, for a worker that is over its bound and can still save."""
        if not self.overrun:
            self.overrun = reason
            window.stop_soon()
            yield from (EndAfter(window.last_step), Tell.ALL)

    def judge(self, now: float, fault: Fault, step: int, last_step: int, ran_on: dict[int, str]) -> Iterator[Decision]:
        """Records a failure, and decides whether to end the run, back off, save early or avoid a machine.

        `ran_on` has each rank's machine in the failed generation. A spare that has taken over since is not to blame.
        """
        if fault.cause is Cause.MOVE:
            return
        fields = {"step": step, "cause": fault.cause.name.lower(), "reason": fault.reason, "suspect": fault.suspect}
        self._effects.append(s.Record("failure", fields))
        if fault.cause is Cause.MESH:
            return
        may_wait, is_the_jobs = not self._retries.count(Cause.ERROR), fault.cause in (Cause.ERROR, Cause.DATA)
        holders = {rank: one.status.machine for one in self._membership.working for rank in one.ranks}
        has_moved = any(rank == fault.suspect and holders.get(rank, name) != name for rank, name in ran_on.items())
        if fault.cause is Cause.MEMORY and step > self._refused_at and not self.overrun:
            self._refused_at, self.save_before = step, step - 1  # What filled the worker may have ended with it.
        elif fault.cause in (Cause.MEMORY, Cause.RULE):
            # The step is not tried again. Those before it are replayed and committed, unless this was that very replay.
            is_replay = self.overrun is not None and step > last_step
            self.overrun, last_step = self.overrun or fault.reason, min(step - 1, last_step)
            yield EndAfter(last_step)
            if is_replay or last_step <= (self._commits.step or 0):
                yield End(None)
        elif is_the_jobs and not has_moved and self._membership.demote_newcomer(now, fault.suspect, may_wait):
            yield Reassign()  # The fault says nothing about the job, so it does not count against the run.
        elif (diagnosis := self._retries.add(now, fault, step)) and not self._membership.has_untried_cure(fault):
            yield End(diagnosis)
        else:
            self.not_before = now + self._retries.backoff_s(fault.cause)
            if fault.awaits_shards:
                self._effects.append(s.Record("waiting", {"reason": fault.reason}))
            if fault.cause is Cause.ERROR or self._retries.count(fault.cause) > 2:
                self.save_before = step - 1
            if not has_moved and self._membership.suspect(fault, is_recurring=self._retries.count(fault.cause) > 1):
                yield Reassign()
