"""The one owner of a coordinator's stop: what it owes, whom it waits for, and when it gives up.

A *stop* ends the whole run, and a *hand-over* ends only this coordinator. Both owe a commit of the furthest step that
any leader has reported. That step may have been undone by a failure, and is then reached again first.

    UNTOLD --signal--> SEEKING --takes the lead--> COMMITTING --a deadline passes--> GIVEN_UP
                          |                            |                                |
                          v                            v                                v
                  leaves, if another leads      ends with the commit       ends, and names the unsaved step

A coordinator that leads already passes straight to COMMITTING, and one that is replaced goes back to SEEKING. If the
signal was meant for the leader, a seeker does not leave: it asks the new leader to stop, by way of the agents.

The simulator asserts these invariants (tests/simulation/stops.py):

1. *No silent loss.* A stop that ends with no error and no `Outcome.unsaved` has committed every reported step.
2. *The debt outlives its leader.* The command and every agent remember the furthest step, and the agents remember a
   stop. So a successor finishes what a dead leader began, although nobody has sent it a signal, and no standby
   trains on after a stop that was meant for the leader.
3. *No needless loss.* While every machine is there or soon back, and the storage works, nothing is left unsaved. But a
   machine that has copies to hand over is held for only a few seconds, unless the steps can be had from slots.
4. *Every wait has a deadline,* so a stop ends. Only a save that is slow and still moves is waited for without one.
   Behind the deadlines of the single waits there is a last one, for a stop in which nothing at all happens any more.
"""

import enum
from collections.abc import Iterator

from msgspec.structs import replace

from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.coordinator.decisions import Decision, End, Leave, Tell
from meshcut.runtime.protocol.coordinator.failures import Failures
from meshcut.runtime.protocol.coordinator.generation import GenerationState
from meshcut.runtime.protocol.coordinator.leadership import Leadership, Order, Phase
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.coordinator.planned_ends import Party
from meshcut.runtime.protocol.coordinator.storage_stalls import StorageStalls
from meshcut.runtime.protocol.coordinator.training import Training
from meshcut.runtime.protocol.messages import Outcome, Status

ABSENCE_S = 5.0
"""A stop waits this long for a machine or a leader that is missing. A restarted agent is back well within it."""
STOP_SKEW_S = 2.0
"""A signal to all machines may reach an agent this much sooner than the leader, and until then looks like a drain."""
LIMITS_OF_A_STOP = 2
"""A stop waits for stuck storage for this many stall limits. By default that is the time that `submit` gives it."""


class Stage(enum.Enum):
    """How far a stop or a hand-over has come."""

    UNTOLD = enum.auto()
    SEEKING = enum.auto()
    COMMITTING = enum.auto()
    GIVEN_UP = enum.auto()


class Stopping:
    """The coordinator's policy for being told to exit. Nothing else writes `Leadership.order` or `.reported`."""

    def __init__(
        self, lead: Leadership, membership: Membership, training: Training, failures: Failures, stalls: StorageStalls
    ) -> None:
        self._lead, self._membership, self._stalls = lead, membership, stalls
        self._doubts, self._interval, self._failures = training.doubts, training.interval, failures
        self._keeping = training.keeping
        self._has_given_up = self._is_replacement = False
        self._position: object = None
        self._moved_at = lead.now
        """When the running generation last got further, or was at work."""
        self._ran_at = self._had_machines_at = lead.now
        self._led_at = float("-inf")
        """The latest time at which an agent is known to have heard from another leader."""
        self._committed = 0
        """The step of the latest commit by the agents' account. A standby does not read the log."""
        self._leaving_since: dict[str, float] = {}
        self._gave_way_in = -1
        """The generation that it gave up for want of the log, with steps that it had reported and not committed."""

    @property
    def stage(self) -> Stage:
        """Where this coordinator is in the diagram above."""
        if self._lead.order is None:
            return Stage.UNTOLD
        if self._has_given_up:
            return Stage.GIVEN_UP
        return Stage.COMMITTING if self._lead.generation else Stage.SEEKING

    @property
    def owed_step(self) -> int:
        """The step that has to be committed first, or 0. A caller gives its own orders for that."""
        lead = self._lead
        if self._doubts.steps or lead.config.has_caller:
            return self._doubts.last_reported(lead.config)
        return min(max(lead.reported, lead.state.reported if lead.state else 0), lead.config.last_step)

    @property
    def is_in_debt(self) -> bool:
        """Whether a leader is still trying to commit that step. Agents that leave with it must then stay."""
        lead = self._lead
        return self.stage is Stage.COMMITTING and not lead.has_last_commit and lead.start_step < self.owed_step

    @property
    def ends_run_now(self) -> bool:
        """Whether the whole run was told to stop, and has no use for another generation."""
        return self._lead.is_stopping and not self.is_in_debt

    @property
    def unsaved(self) -> int | None:
        """The `Outcome.unsaved`, if the coordinator were to end now."""
        is_debtor = self.stage in (Stage.COMMITTING, Stage.GIVEN_UP)
        return self.owed_step if is_debtor and self._lead.start_step < self.owed_step else None

    # What happens.

    def take(self, signal: s.Stop) -> Iterator[Decision]:
        """Takes the signal. The steps that the command has seen may be an earlier coordinator's."""
        lead = self._lead
        lead.reported, self._is_replacement = max(lead.reported, signal.reported), signal.is_replacement
        if not lead.is_stopping:
            lead.order = Order(signal.hands_over, lead.now, is_the_leaders=signal.has_led or bool(lead.generation))
        if state := lead.running:
            self.begin(state)
        yield Tell.ALL

    def hear(self, status: Status) -> Status:
        """Takes over what an agent knows of earlier leaders. Returns the status as the other policies are to see it."""
        lead = self._lead
        if status.led and not lead.generation:
            self._led_at = max(self._led_at, lead.now - status.leader_silence_s)
        self._inherit(status)
        return self._without_wish_to_leave(status)

    def took_lead(self, log: s.LogState) -> None:
        """Takes over the debts of the last leader, before any agent has heard of this one."""
        lead = self._lead
        self._ran_at = self._had_machines_at = lead.now
        if log.has_proposal:
            lead.goes_back_in, lead.reported, self._committed = lead.generation, 0, 0
        for member in self._membership.members.values():
            self._inherit(member.status)
        self._keep_machines()

    def begin(self, state: GenerationState) -> None:
        """Has a generation end with the commit that is owed, if a signal has come."""
        lead, ends = self._lead, state.ends
        if lead.order is None:
            return
        ends.replay_until(self.owed_step)
        if lead.is_stopping:
            ends.stop()
        elif ends.has_uncommitted_steps or lead.commits.has_bases or state.window.run_until == lead.commits.step:
            ends.ask(Party.LEADER)

    def failed(self, state: GenerationState) -> None:
        """Remembers how far a generation has come that ends now."""
        self._lead.reported = max(self._lead.reported, state.reported)

    def stepped_down(self, is_replaced: bool) -> None:
        """Notes that the leader gives way, to a known rival or else for want of the log."""
        lead = self._lead
        if lead.state:
            self.failed(lead.state)
        self._has_given_up = False
        self._gave_way_in = lead.generation if lead.reported > lead.start_step and not is_replaced else -1

    def watch(self) -> Iterator[Decision]:
        """Keeps the clocks, and ends a stop that the storage has held up for too long. Call it at every tick."""
        lead = self._lead
        if lead.running:
            self._ran_at = lead.now
        if lead.running or not self._membership.is_short:
            self._had_machines_at = lead.now
        self._note_movement()
        self._keeping.is_drained = any(agent in self._membership.members for agent in self._leaving_since)
        is_stalled = self._stalls.has_lasted(LIMITS_OF_A_STOP * self._limit_s, lead.told_at)
        if not (lead.is_stopping and (is_stalled or self._stands_still)):
            return
        is_confirmed = lead.running is not None and lead.running.confirming.allows(restarts=False)
        if not (lead.has_last_commit and is_confirmed and self._stalls.is_log_idle):
            what = "check the last commit" if lead.has_last_commit and not is_confirmed else "commit"
            why = self._stalls.worst or f"nothing has got further for {lead.now - self._moved_at:.0f} s"
            yield End(f"Could not {what} before stopping: {why}. {_RESUME}")
        elif self._stands_still:
            yield End(None)

    def _note_movement(self) -> None:
        """A step and a request to the log have deadlines of their own."""
        state = self._lead.running
        position = state and (state.generation, state.window.finished, state.window.settled)
        is_stepping = state is not None and state.window.finished < state.window.run_until
        if position != self._position or is_stepping or self._stalls.is_transferring or self._stalls.is_log_at_work:
            self._position, self._moved_at = position, self._lead.now

    @property
    def _stands_still(self) -> bool:
        """Whether the last deadline has passed. It leaves the others time to end the stop with a better reason."""
        lead = self._lead
        limit_s = LIMITS_OF_A_STOP * self._limit_s + 2 * lead.config.timing.slow_s
        return lead.running is not None and lead.now - max(lead.told_at, self._moved_at) >= limit_s

    # What follows.

    def review(self, known_generation: int) -> Iterator[Decision]:
        """Gives up at a deadline, and lets a coordinator leave that does not end the run."""
        lead = self._lead
        if self.is_in_debt:
            self._keep_machines()
            self._has_given_up = lead.phase is Phase.GATHERING and self._is_hopeless
        if self.stage is Stage.SEEKING:
            yield from self._seek(known_generation)
        elif lead.order and lead.order.hands_over and self._may_hand_over:
            yield Leave(self._outcome_of_hand_over())

    def describe_wait(self) -> str | None:
        """Returns why a stop takes more steps, if it does."""
        lead = self._lead
        if not self.is_in_debt or (lead.running and lead.running.reported >= self.owed_step):
            return None
        return f"the steps up to {self.owed_step} are run again, so that they can be committed before stopping"

    @property
    def _limit_s(self) -> float:
        return self._lead.config.stall_limit_s

    @property
    def _is_hopeless(self) -> bool:
        """Whether no generation will start in time. A machine that has copies to hand over cannot wait for long."""
        lead = self._lead
        drain_limit_s = ABSENCE_S + self._interval.step_s  # Workers first finish the kernel that they were in.
        is_drain_due = self._holds_up_drain and lead.now - self._ran_at >= drain_limit_s
        if self._failures.keep_coming or (is_drain_due and not self._keeping.can_rescue(lead)):
            return True
        is_short = self._membership.is_short and lead.now - max(lead.told_at, self._had_machines_at) >= ABSENCE_S
        return is_short or lead.now - max(lead.told_at, self._ran_at) >= self._limit_s

    @property
    def _holds_up_drain(self) -> bool:
        """Whether some machine waits to hand over its copies, and enough others stay to take them."""
        members, copies = self._membership.members, self._lead.config.copies
        staying = sum(agent not in self._leaving_since for agent in members)
        return copies is not None and copies <= staying < len(members)

    @property
    def _may_hand_over(self) -> bool:
        """Whether the last save is settled, cannot be had, or has been stuck for the stall limit."""
        lead, limit_s = self._lead, self._limit_s
        if state := lead.running:
            is_awaited = Party.LEADER in state.ends and not state.ends.is_settled(Party.LEADER)
        else:
            is_awaited = self.is_in_debt
        if not is_awaited or self._stands_still:
            return True
        slowdowns = (member.status.slowdown for member in self._membership.working)
        is_stuck = any(one and one.is_stuck and one.lasted_s >= limit_s for one in slowdowns)
        return (is_stuck and lead.now - lead.told_at >= limit_s) or self._stalls.has_lasted(limit_s, lead.told_at)

    def _outcome_of_hand_over(self) -> Outcome:
        """The outcome is empty, unless steps are left unsaved."""
        state = self._lead.running
        if state is None or state.reported <= self._lead.start_step:
            return Outcome(self._lead.commits.step, unsaved=self.unsaved) if self.unsaved else Outcome()
        why = (state.save_error or "the storage or a machine made no progress").rstrip(".")
        return Outcome(error=f"Could not commit step {state.reported} before handing over: {why}. {_NEXT_LEADER}")

    def _seek(self, known_generation: int) -> Iterator[Decision]:
        """Has a coordinator that does not lead stay only while the run may need it as its leader."""
        lead = self._lead
        if lead.is_stopping and (lead.config.num_coordinators == 1 or lead.phase is Phase.CLAIMING):
            return  # It is about to lead.
        if known_generation <= self._gave_way_in:
            what, advice = ("stopping", _RESUME) if lead.is_stopping else ("handing over", _NEXT_LEADER)
            outcome = Outcome(error=f"Could not commit before {what}: the commit log has failed. {advice}")
            # It is still the last leader that the agents know, so they can end the run for it, standbys included.
            yield Leave(outcome, ends_generation=self._gave_way_in if lead.is_stopping else None)
        elif not lead.passes_stop_on and (self.owed_step <= self._committed or self._led_at > lead.told_at):
            yield Leave(Outcome())
        elif lead.now - max(lead.told_at, self._led_at) >= lead.config.timing.silence_s + ABSENCE_S:
            # A standby that is cut off from every machine has no reason to think that the run has lost its leader.
            is_orphaned = lead.config.num_coordinators == 1 or self._is_replacement or self._membership.members
            self._has_given_up = bool(is_orphaned) and not self._membership.has_leader
            yield Leave(Outcome(unsaved=self.unsaved))

    def _inherit(self, status: Status) -> None:
        """An agent may have outlived an earlier command, whose debts have ended with it."""
        lead = self._lead
        if lead.is_of_this_command(status.generation):
            lead.reported, self._committed = max(lead.reported, status.reported), max(self._committed, status.committed)
        if lead.is_of_this_command(status.joined) and not lead.has_led(status.joined):
            lead.reported = max(lead.reported, status.finished)  # Its leader may have reported that as it died.
        if status.is_stopping and lead.is_of_predecessor(status.generation) and not (lead.is_stopping or lead.running):
            lead.order = Order(hands_over=False, at=lead.now)

    def _keep_machines(self) -> None:
        for member in self._membership.members.values():
            member.status = self._without_wish_to_leave(member.status)

    def _without_wish_to_leave(self, status: Status) -> Status:
        """Hides that wish for as long as the machine is needed for steps that have been undone."""
        if not status.leaving or status.is_released:
            return status
        self._leaving_since.setdefault(status.agent, self._lead.now)
        return replace(status, leaving=False) if self.is_in_debt or self._delays_drain(status) else status

    def _delays_drain(self, status: Status) -> bool:
        """Returns whether a machine is kept although the leader has had no signal, since a stop may yet follow.

        With local disks the wait is brief, because handing over the commits matters more than running steps again.
        But a kept step would leave with the machine, so that is committed first.
        """
        lead = self._lead
        waited_s = lead.now - self._leaving_since[status.agent]
        self._keeping.is_drained = True
        is_brief = self._failures.keep_coming or lead.now - self._had_machines_at >= STOP_SKEW_S
        is_brief |= bool(lead.config.copies) and waited_s >= STOP_SKEW_S and not self._keeping.can_rescue(lead)
        if lead.order or lead.has_last_commit or waited_s >= (STOP_SKEW_S if is_brief else self._limit_s):
            return False
        reached = lead.running.window.finished if lead.running else lead.start_step
        return bool(lead.generation and status.ranks) and reached < self.owed_step


_RESUME = "Run the same command again to resume."
_NEXT_LEADER = "The next leader goes on from the latest commit."
