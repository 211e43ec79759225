"""Writes the coordinator's answers to the agents: each machine's lease, its ranks, and all that it should be doing."""

import msgspec

from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.coordinator.departures import Departures
from meshcut.runtime.protocol.coordinator.failures import Failures
from meshcut.runtime.protocol.coordinator.leadership import Leadership, Phase
from meshcut.runtime.protocol.coordinator.leases import lease_lengths
from meshcut.runtime.protocol.coordinator.member import Member
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.coordinator.restoring import Restoring
from meshcut.runtime.protocol.coordinator.storage_stalls import StorageStalls
from meshcut.runtime.protocol.coordinator.training import Training

REVIEWS = 4
"""Between ticks, the whole mesh is reviewed this often for each round of statuses. A review looks at every machine, so
a status's share of that work is the same at any size. On a few machines each status is still acted on at once."""


class Assignments:
    """Composes each Assignment from what the leader's policies know, and appends it to `effects`."""

    def __init__(
        self,
        lead: Leadership,
        membership: Membership,
        training: Training,
        failures: Failures,
        departures: Departures,
        stalls: StorageStalls,
        restoring: Restoring,
        effects: list[s.Effect],
    ) -> None:
        self.heard: list[Member] = []
        """The sender of each status since the last `send_due`."""
        self._lead, self._membership, self._stragglers = lead, membership, training.stragglers
        self._failures, self._departures, self._stalls, self._effects = failures, departures, stalls, effects
        self._bars, self._keeping, self._serial = training.corruption.bars, training.keeping, 0
        self._restoring, self._moves = restoring, training.moves

    @property
    def is_crowded(self) -> bool:
        """Whether statuses are answered only at ticks. Most that report a step are then answered by the next grant."""
        return self._lead.phase is Phase.RUNNING and len(self._membership.members) >= 2 * REVIEWS

    def answer_soon(self, member: Member) -> None:
        """Has the next review send this agent an assignment, whether or not its lease is due."""
        member.answered_up_to = float("-inf")
        self.heard.append(member)

    def send_due(self) -> None:
        """Answers those of the agents in `heard` whose leases are due to be renewed."""
        heard, self.heard, period_s = dict.fromkeys(self.heard), [], self._lead.config.timing.heartbeat_s / 2
        due = [one for one in heard if one.status.sent_at - one.answered_up_to >= period_s]
        if due and self._lead.phase is not Phase.DONE:
            self.send([one for one in due if self._membership.members.get(one.status.agent) is one])

    def broadcast(self) -> None:
        """Sends every agent an assignment now."""
        self.send(list(self._membership.members.values()))

    def send(self, members: list[Member]) -> None:
        """Answers these agents' latest statuses, which renews their leases."""
        lead = self._lead
        common = self._common_assignment() if lead.generation else None
        self._keeping.is_news &= not members  # One machine's record is enough for a successor.
        leases_s = lease_lengths(lead.now, lead.config, lead.running, self._membership, members)
        fetches = self._keeping.orders(lead) if common and members else {}
        for member, lease_s in zip(members, leases_s, strict=True):
            member.answered_up_to = member.status.sent_at
            idle = m.StopRun(member.status.generation) if lead.passes_stop_on else m.StandingBy()
            answer = self._assignment_for(member, lease_s, common, fetches.get(member)) if common else idle
            self._effects.append(s.ToAgent(member.status.agent, answer))

    def may_recheck(self, member: Member) -> bool:
        """Returns whether a machine may make earlier batches again. That must not put off a generation's first step."""
        lead = self._lead
        state, request = lead.running, lead.config.recheck
        if not lead.rechecking.is_running or member.status.program != lead.config.program or member.status.leaving:
            return False
        has_stepped = state is not None and state.window.finished > state.start.step
        is_welcome = has_stepped and bool(member.ranks) and not (request and request.waits_for_training)
        return is_welcome or lead.is_trained

    def _common_assignment(self) -> m.Assignment:
        """Returns what is the same for all working machines."""
        lead = self._lead
        running, log = lead.running, lead.commits.log
        return m.Assignment(
            generation=lead.generation,
            serial=0,
            lease_until=0.0,
            sent_at=lead.now,
            program=lead.config.program,
            ranks=(),
            grant=running.grant if running else None,
            batches_compared=running.batches_until if running else 0,
            fault=lead.fault,
            retained=log.retained if log else None,
            abandoned=lead.commits.abandoned,
            is_stopping=lead.is_stopping,
            reported=lead.reported,
            kept_save=self._keeping.kept.save if self._keeping.kept else None,
            older_save=self._keeping.older.save if self._keeping.older else None,
            stall_limit_s=self._stragglers.limit_s,
            needs_help=self._stragglers.lacks_spare or self._failures.keep_coming,
            stepped_in=self._membership.stepped_in,
            unrecorded_bars=self._bars.unrecorded,
            is_crowded=self.is_crowded,
            is_transferring=self._stalls.is_transferring,
            is_restoring=self._restoring.comes_first,
        )

    def _assignment_for(
        self, member: Member, lease_s: float, common: m.Assignment, fetch: m.FetchCopy | None
    ) -> m.Assignment:
        lead = self._lead
        running, status = lead.running if member.ranks else None, member.status
        has_standby = lead.config.num_coordinators > 1
        self._serial += 1
        assignment = msgspec.structs.replace(
            common,
            serial=self._serial,
            lease_until=status.sent_at + lease_s,
            ranks=member.ranks,
            likely_ranks=member.likely_ranks,
            granted=common.grant.run_until if common.grant and has_standby and not member.ranks else 0,
            checked_ranks=running.checked_ranks(member.ranks) if running else (),
            grant=common.grant if running else None,
            start=running.start if running and status.joined < lead.generation else None,
            kept=self._keeping.kept if status.slot_offer.known != common.kept_save else None,
            has_partner=member in self._keeping.partners.wards,
            fetch=fetch,
            slowness=member.slowness,
            preparation=self._moves.preparation_for(member) if lead.running else None,
            recheck=lead.rechecking.order_for(lead.now, status.agent, self.may_recheck(member)),
        )
        return self._with_leave(assignment, member) if status.leaving else assignment

    def _with_leave(self, assignment: m.Assignment, member: Member) -> m.Assignment:
        """Adds what a machine that is leaving needs to know."""
        lead = self._lead
        running = lead.running if member.ranks else None
        saved = running and running.ends.is_settled(member.status.agent)
        limit_s, since = lead.config.stall_limit_s, member.leaving_since
        lacks_spare = self._stragglers.lacks_spare and lead.now - since >= limit_s
        waits_in_vain = lacks_spare or self._stalls.has_lasted(limit_s, since)
        is_ending = lead.is_stopping or (lead.has_last_commit and self._departures.is_awaited)
        # Until a stop has its last commit, a failure may make it need the spares for a replay.
        may_be_needed = lead.is_stopping and lead.running and not lead.has_last_commit
        may_hand_over = lead.phase is not Phase.CLAIMING and not may_be_needed
        # Until that commit is confirmed, a reserve may be put on any working machine.
        is_mending = running and not (running.confirming.allows(restarts=False) or running.confirming.has_given_up)
        is_final = lead.has_last_commit and not is_mending
        return msgspec.structs.replace(
            assignment,
            may_leave=(not running or bool(saved) or waits_in_vain) and not is_ending,
            unconfirmed=running.confirming.error if running and saved and running.confirming.has_given_up else "",
            heirs=self._departures.heirs_for(member, lead.generation, is_final) if may_hand_over else None,
            twin=self._departures.twins.get(member.status.directory, ""),
        )
