"""The leader's part in the recheck of a resumed run's earlier batches (see job/recheck.py).

It gives each machine one range of steps at a time, and repeats that order in every assignment until it has the answer.
The log holds the resumed commit from before the leader's first commit until the recheck has passed. It also has the
recheck's progress, from which a successor goes on. The run does not end well before then.

A loader that has skipped to its place proves that by itself (see data/looping.py), after a fault too. Until it has, the
log holds a commit in the same way. If the run ends first, its batches are all rechecked.
"""

from msgspec.structs import replace

from meshcut.commits.records import Recheck
from meshcut.data.cursor import DISPROVED, OTHER_RECORDS
from meshcut.job.recheck import ChainRecheck, Steps, describe_change
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.coordinator.log_queue import LogWriteQueue
from meshcut.runtime.protocol.recheck import RecheckRequest, RecheckTask

REPORT_EVERY_S = 10.0
"""How often the progress is shown, and recorded in the log."""
PAUSES_AFTER_ERRORS_S = (1.0, 4.0)
"""A machine that cannot make a batch tries again after these pauses. Then it leaves the recheck to the others."""
MACHINES_PATIENCE_S = 20.0
"""Once the last step is committed, the recheck waits this long for a machine. Then it is left to the command."""


class Rechecking:
    """Runs the recheck for one term as the leader. Without a request there is none."""

    def __init__(self, request: RecheckRequest | None, log_queue: LogWriteQueue, effects: list[s.Effect]) -> None:
        self.is_over = request is None
        """Whether the log has recorded that no recheck is owed."""
        self.failure: str | None = None
        """The error with which the run must end."""
        self.lacks_machines = False
        self._request, self._log_queue, self._effects = request, log_queue, effects
        self._has_asked = False
        self._task: RecheckTask | None = None
        self._recheck: ChainRecheck | None = None
        self._orders: dict[str, Steps] = {}
        self._errors: dict[str, list[str]] = {}
        """For each machine, the errors that it has had in a row."""
        self._paused_until: dict[str, float] = {}
        self._reported_at = self._had_machines_at = 0.0
        self._is_unproven = self._rechecks_skips = self._is_holding = False
        self._held_at: int | None = None
        """The latest commit for which it has asked the log to hold one."""
        self._to_release: Recheck | None = None
        """The recheck that is open only because a skip is unproven."""

    @property
    def is_running(self) -> bool:
        """Whether some batches have yet to be made again."""
        return self._recheck is not None and not self._recheck.has_passed

    @property
    def must_end_run(self) -> bool:
        """Whether it has failed, and the log knows, so that no export takes the commits since then for sound."""
        return bool(self.failure) and not self._is_recording

    @property
    def _is_recording(self) -> bool:
        return self._log_queue.has(s.RecordRecheck) or (self._is_holding and self._log_queue.has(s.BeginRecheck))

    def follow_skips(self, is_unproven: bool, committed: int | None, is_trained: bool) -> None:
        """Has the log hold a commit for as long as the latest batch has come from a skip that is unproven."""
        self._is_unproven = is_unproven and not self._rechecks_skips
        if not (self._request and (self._is_unproven or self._to_release)) or self.failure:
            return
        if not self._has_asked or self.is_running or self._is_recording or self._log_queue.has(s.BeginRecheck):
            return
        if not self._is_unproven and self._to_release:
            self._log_queue.ask(s.RecordRecheck(replace(self._to_release, held=())))
            self._to_release = None
        elif is_trained:
            self._rechecks_skips, self._is_unproven, self._to_release, self._has_asked = True, False, None, False
            self._hold(holds_latest=True)
        elif self.is_over and committed and committed != self._held_at:
            self._held_at = committed
            self._hold()

    def hear_fault(self, fault: m.Fault) -> None:
        """Ends the run if a loader has found that its own skip, or an earlier one, has led to other batches."""
        is_wrong = DISPROVED in fault.reason or (self._is_unproven and OTHER_RECORDS in fault.reason)
        if self._request and is_wrong and not self.failure:
            self.failure = explain_change(fault.reason, 0)
            self._hold(failure=fault.reason)

    def _hold(self, holds_latest: bool = False, failure: str = "") -> None:
        assert self._request
        self.is_over, self._is_holding = False, True
        request = replace(self._request, only_holds=True, holds_latest=holds_latest, failure=failure)
        self._log_queue.ask(s.BeginRecheck(request))

    def begin(self, log: s.LogState) -> None:
        """Asks the log which recheck to run, once any rollback is done. Call it before asking for a commit."""
        if self._request and not self._has_asked and not log.has_proposal and not self._is_holding:
            self._has_asked = True
            self._log_queue.ask(s.BeginRecheck(self._request))

    def recorded(self, now: float, answer: s.RecheckRecorded) -> None:
        """Takes the log's answer."""
        self.is_over = not answer.is_open
        task = answer.task
        if self._is_holding and (task or not self._log_queue.has(s.BeginRecheck)):
            self._is_holding = False
            self._to_release = task.recheck if task and not self._rechecks_skips else None
            if task and task.recheck.failure and self.failure:
                self.failure = explain_change(task.recheck.failure, task.recheck.steps_held[0])
        elif task:
            self._task, self._had_machines_at, self._orders = task, now, {}
            self._recheck = ChainRecheck(task.record.chain, task.recheck.checked, task.recheck.chained)
            self._report(now)

    def order_for(self, now: float, agent: str, may_begin: bool) -> m.MakeAgain | None:
        """Returns what a machine should be making. It gets a new range only if it `may_begin` one."""
        if not self._task or not self._recheck or self._recheck.has_passed:
            return None
        is_free = agent not in self._orders and now >= self._paused_until.get(agent, now)
        if may_begin and is_free and (steps := self._recheck.hand_out(now)):
            self._orders[agent] = steps
        if agent not in self._orders:
            return None
        return m.MakeAgain(self._task.recheck.generation, *self._orders[agent], self._task.record, self._task.mesh)

    def hear(self, now: float, answer: m.MadeAgain) -> bool:
        """Takes a machine's answer, and returns whether that was for its current order."""
        agent, steps, task, recheck = answer.agent, (answer.first, answer.last), self._task, self._recheck
        if not task or not recheck or answer.recheck != task.recheck.generation or self._orders.get(agent) != steps:
            return False
        del self._orders[agent]
        if answer.error:
            recheck.take_back(steps)
            self._errors.setdefault(agent, []).append(answer.error)
            pauses_s = (*PAUSES_AFTER_ERRORS_S, float("inf"))
            self._paused_until[agent] = now + pauses_s[len(self._errors[agent]) - 1]
            return True
        self._errors.pop(agent, None)
        had_passed = recheck.has_passed
        recheck.answer(answer.first, answer.batches, answer.seconds)
        if recheck.changed:
            self._task = replace(task, recheck=replace(task.recheck, failure=describe_change(recheck.changed)))
            if not self.failure:
                self._log_queue.ask(s.RecordRecheck(self._task.recheck))
            self.failure = explain_change(self._task.recheck.failure, task.recheck.steps_held[0])
        elif recheck.has_passed and not had_passed:
            self._report(now)
        return True

    def tick(self, now: float, agents: list[str], is_trained: bool, able: list[str]) -> None:
        """Takes back the ranges of machines that have gone, gives up if none can make its batches, and reports.

        `able` are those of the connected `agents` that may begin a range.
        """
        if not self._task or not self._recheck or self._recheck.has_passed:
            return
        for agent in self._orders.keys() - agents:
            self._recheck.take_back(self._orders.pop(agent))
        if able and all(len(self._errors.get(agent, ())) > len(PAUSES_AFTER_ERRORS_S) for agent in able):
            problem = f"an earlier batch can no longer be made. {self._errors[able[0]][-1]}"
            self.failure = explain_change(problem, self._task.recheck.steps_held[0])
        if able or not is_trained:
            self._had_machines_at = now
        self.lacks_machines = now - self._had_machines_at >= MACHINES_PATIENCE_S
        if now - self._reported_at >= REPORT_EVERY_S:
            self._report(now)

    def _report(self, now: float) -> None:
        """Shows the progress, and has the log record it. Recording that the recheck has passed releases the commits."""
        assert self._task and self._recheck
        recheck, recorded, self._reported_at = self._recheck, self._task.recheck, now
        fields: dict[str, object] = {
            "first": recheck.chain.first,
            "checked": recheck.checked,
            "last": recheck.chain.last,
        }
        self._effects.append(s.Record("data_check", fields))
        if recheck.has_passed or (recheck.checked > recorded.checked and not self._log_queue.has(s.RecordRecheck)):
            progress = replace(recorded, checked=recheck.checked, chained=recheck.chained)
            self._task = replace(self._task, recheck=progress)
            is_over = recheck.has_passed and self._task.is_last
            self._to_release = progress if is_over and self._is_unproven else None
            held = () if is_over and not self._to_release else progress.held
            self._log_queue.ask(s.RecordRecheck(replace(progress, held=held)))
            self._has_asked = is_over or not recheck.has_passed  # Otherwise `begin` asks for the next chain.


def explain_change(problem: str, step: int) -> str:
    """Returns the error of a run whose earlier batches are not as they were. `step` is the one that was resumed."""
    if not step:
        return f"The data is not what the run was trained on: {problem.rstrip('.')}.\nStart the run again."
    return (
        f"The data is not what the run was trained on: {problem.rstrip('.')}.\n"
        f"The commit of step {step} is kept, and the steps after it may have trained on the changed data. Put the data "
        f"back, and go back to that commit with --from-step {step}. To accept the change, add --allow-change data."
    )
