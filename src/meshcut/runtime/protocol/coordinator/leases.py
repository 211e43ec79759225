"""The leader's two parts in the promise to abort within 10 s: how long leases last, and when a step counts as hung."""

import heapq

from meshcut.runtime.protocol.coordinator.config import CoordinatorConfig
from meshcut.runtime.protocol.coordinator.generation import GenerationState
from meshcut.runtime.protocol.coordinator.member import Member
from meshcut.runtime.protocol.coordinator.membership import Membership
from meshcut.runtime.protocol.messages import Cause, Fault


def lease_lengths(
    now: float,
    config: CoordinatorConfig,
    running: GenerationState | None,
    membership: Membership,
    members: list[Member],
) -> list[float]:
    """Returns the length of each member's next lease.

    No lease ends more than 9 s after the oldest sign of life in the mesh. Suppose that a worker hangs at time 0, and
    that its machine dies at 4 s, just before it would have said so. The leader notices the machine's silence only at
    9 s, and if it then dies too, the others would wait for it until 14 s. But that machine last confirmed its workers
    at time 0, so all leases end at 9 s. The start of a stall or of a loss of data counts alike.

    Each agent applies its own machine's signs of life itself. On a slow link they are a round trip old here.
    """
    oldest, longest_s, moving_at, lost_since = [], config.timing.silence_s, now, {}
    if running:
        oldest = heapq.nsmallest(2, membership.working, key=lambda member: member.all_alive_at)
        longest_s = config.timing.abort_by_s
        lost_since = running.data_lost_since(member.status.agent for member in members)
        if stall := running.stall(_excused_s(config)):
            moving_at = min(moving_at, stall.since)

    def length(member: Member) -> float:
        alive_at = min([moving_at, *(other.all_alive_at for other in oldest if other is not member)])
        return longest_s - (now - min(alive_at, lost_since.get(member.status.agent, alive_at)))

    return list(map(length, members))


def find_hang(now: float, config: CoordinatorConfig, running: GenerationState) -> Fault | None:
    """Returns why the running step will never finish although every process is alive, if it will not."""
    stall = running.stall(_excused_s(config))
    if stall and (link := stall.failed_link(config.timing)):
        return link
    if stall and stall.lasted_s >= config.timing.deadlock_s:
        reason = "no worker can go on with the step, so one has diverged or is blocked"
        if config.infers_stalls and stall.may_overrun:
            limit_s = config.timing.deadlock_s + _excused_s(config)
            reason += f", or is in a single operation that shows no work for {limit_s:g} s. If that is meant to be, "
            reason += "raise --longest-operation, and accept that a hang there is found as much later"
        return Fault(Cause.HANG, reason)
    if (since := running.awaits_metrics_since) is not None and now - since > config.stall_limit_s:
        return Fault(Cause.LINK, f"a step's metrics have not reached the leader in {now - since:.0f} s", 0)
    return None


def _excused_s(config: CoordinatorConfig) -> float:
    """Returns the part of a stall that is ignored beside a long operation. It is 0 unless the user asks for more."""
    return max(config.longest_operation_s - config.timing.deadlock_s, 0.0) if config.infers_stalls else 0.0
