"""Takes a coordinator from one phase to another, with all that it has to write and announce then.

machine.py shows the phases, and decides when each transition is due.
"""

import msgspec

from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.coordinator.assignments import Assignments
from meshcut.runtime.protocol.coordinator.election import LeaderElection
from meshcut.runtime.protocol.coordinator.ending import Ending
from meshcut.runtime.protocol.coordinator.failures import Failures
from meshcut.runtime.protocol.coordinator.gathering import Gathering
from meshcut.runtime.protocol.coordinator.leadership import Leadership, Phase
from meshcut.runtime.protocol.coordinator.log_queue import LogWriteQueue
from meshcut.runtime.protocol.coordinator.log_watch import LogWatch
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.coordinator.rechecking import Rechecking
from meshcut.runtime.protocol.coordinator.stopping import Stopping
from meshcut.runtime.protocol.coordinator.training import Training
from meshcut.runtime.protocol.messages import Fault


class Transitions:
    """The ways in which a coordinator begins and ends a generation, its lead, or the run."""

    def __init__(
        self,
        lead: Leadership,
        membership: Membership,
        training: Training,
        failures: Failures,
        stopping: Stopping,
        gathering: Gathering,
        assignments: Assignments,
        election: LeaderElection,
        log_watch: LogWatch,
        log_queue: LogWriteQueue,
        effects: list[s.Effect],
    ) -> None:
        self.is_first_generation = False
        self.ending: Ending | None = None
        """The last request to the log, while the coordinator waits for it."""
        self._stopping = stopping
        self._lead, self._membership, self._training, self._failures = lead, membership, training, failures
        self._gathering, self._assignments, self._election = gathering, assignments, election
        self._log_watch, self._log_queue, self._effects = log_watch, log_queue, effects

    def claim(self, known_generation: int | None, known_length: int | None) -> None:
        """Asks the log for the lead, which it refuses if a rival has got beyond what is known."""
        self._lead.phase = Phase.CLAIMING
        reason = "a coordinator took the lead"
        known = known_generation, known_length, self._lead.config.log_length_at_start
        self._log_queue.ask(s.BeginGeneration(reason, True, self._log_watch.seen, *known))

    def start(self, placed: s.Placed) -> None:
        """Starts the generation, unless the mesh has changed while the placement was being logged."""
        lead = self._lead
        if (state := self._gathering.begin(placed)) is None:
            lead.phase = Phase.GATHERING
            return
        lead.state, lead.phase = state, Phase.RUNNING
        is_silent = self.is_first_generation or self._training.doubts.is_replayed(state.generation, state.start.step)
        if not (is_silent or state.rescue):
            self._record("resume", step=state.start.step, generation=state.generation)
        self._assignments.broadcast()

    def fail(self, fault: Fault) -> None:
        """Ends the running generation, and asks the log for the next. A later call may supply a better explanation."""
        lead = self._lead
        self._training.keeping.failed(fault)
        if lead.running:
            lead.rechecking.hear_fault(fault)
        if lead.state:
            lead.state.fault = m.root_cause(lead.state.fault, fault)
        if state := lead.running:
            lead.phase = Phase.CLAIMING
            self._stopping.failed(state)
            lead.commits.discard_failed_save(state)  # The log may need the room.
            self._assignments.broadcast()
            self._log_queue.ask(s.BeginGeneration(fault.reason, takeover=False))

    def finish(self, error: str | None, unverified: str | None = None) -> None:
        """Ends the run, on every machine. One that would end well goes on until its recheck has passed."""
        lead = self._lead
        error, log = "\n".join(filter(None, (self._failures.overrun, error))) or None, lead.commits.log
        owes_recheck = not (error or lead.rechecking.is_over or lead.commits.is_going_back)
        if owes_recheck and not lead.is_stopping and not lead.rechecking.lacks_machines:
            return
        bounds = self._training.resizing.bounds
        outcome = msgspec.structs.replace(lead.commits.conclude(error, unverified), bounds=bounds)
        if owes_recheck:
            outcome = msgspec.structs.replace(outcome, unchecked="stopped" if lead.is_stopping else "no machines")
        if not (error or lead.commits.is_going_back):
            outcome = msgspec.structs.replace(outcome, unsaved=self._stopping.unsaved)
        finish = m.Finish(lead.config.program, outcome, log.retained if log else None, lead.generation)
        self._effects += [s.ToAgent(agent, finish) for agent in self._membership.members]
        if lead.config.num_coordinators > 1 and lead.generation and (error or lead.is_stopping):
            lead.phase, self.ending = Phase.DONE, Ending(lead.now, outcome, self._log_queue)
        else:
            self.conclude(outcome)

    def leave(self, outcome: m.Outcome, ends_generation: int | None) -> None:
        """Ends a coordinator that hands over or stands by."""
        if ends_generation is not None:
            finish = m.Finish(self._lead.config.program, outcome, None, ends_generation)
            self._effects += [s.ToAgent(agent, finish) for agent in self._membership.members]
        self.conclude(outcome)

    def conclude(self, outcome: m.Outcome) -> None:
        """Ends this coordinator, and tells no agent."""
        self._lead.phase, self.ending = Phase.DONE, None
        self._effects.append(s.Conclude(outcome))

    def step_down(self, reason: str, rival_generation: int | None = None, log_length: int = 0) -> None:
        """Stops leading or claiming the lead. A coordinator with no standby ends the run instead.

        `rival_generation` is given if another has taken over, and is 0 if its generation is not known.
        """
        lead = self._lead
        if lead.config.num_coordinators == 1:
            self.finish(f"Another `meshcut train` has taken over this run: {reason}. Only one may run at a time.")
            return
        if lead.generation:
            self._record("stepped_down", generation=lead.generation, reason=reason)
            self._stopping.stepped_down(is_replaced=rival_generation is not None)
        replaced_generation = 0 if rival_generation is None else lead.generation
        self._election.give_way(lead.now, rival_generation or 0, replaced_generation, log_length)
        self._log_queue.give_up()
        lead.rechecking = Rechecking(lead.config.recheck, self._log_queue, self._effects)
        lead.phase, lead.generation, lead.state = Phase.STANDBY, 0, None
        lead.commits.leave_to_successor()
        self._training.keeping.forget()
        for member in self._membership.members.values():
            member.ranks, member.judged_slowness = (), None

    def _record(self, event: str, **fields: object) -> None:
        self._effects.append(s.Record(event, fields))
