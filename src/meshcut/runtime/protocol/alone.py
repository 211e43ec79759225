"""Joins a coordinator and an agent into one state machine, for a mesh that is all on one machine and has no state.

With nothing to save there is no log, and with nothing to recover there is one generation. The first fault ends it.
"""

from collections import deque
from typing import Any

from msgspec.structs import replace

from meshcut.commits import Retained
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.agent.machine import Agent
from meshcut.runtime.protocol.calls import NO_LAST_STEP, Wishes
from meshcut.runtime.protocol.coordinator.config import CoordinatorConfig
from meshcut.runtime.protocol.coordinator.machine import Coordinator

PROGRAM = "calls"
FOREVER_S = 1e9
"""A call may take any time. So may a lease: no rival can lead these workers, and they end when their agent does."""


class LoneMesh:
    """Takes an agent's events, and returns the effects on its children, those for its caller, and `Quit`."""

    def __init__(self, now: float, generation: int, workers: int, infers_stalls: bool) -> None:
        self.generation = generation
        self.fault: m.Fault | None = None
        timing = m.Timing(abort_by_s=FOREVER_S)
        config = CoordinatorConfig(PROGRAM, tuple(range(workers)), NO_LAST_STEP, timing=timing, has_caller=True)
        config = replace(config, is_open=False, infers_stalls=infers_stalls, longest_operation_s=FOREVER_S)
        self._coordinator, self._agent = Coordinator(now, config), Agent("agent", "this machine", workers, timing)
        fetched = s.ProgramFetched(PROGRAM, 0, NO_LAST_STEP, step_deadline_s=FOREVER_S, has_caller=True)
        self._pending: deque[tuple[Agent | Coordinator, Any]] = deque()
        self._pending += (self._coordinator, Wishes()), (self._agent, fetched), (self._agent, s.CoordinatorReached(0))

    def handle(self, now: float, event: s.Event) -> list[s.Effect]:
        """Applies one event, and all the messages between the two that follow from it."""
        outward = self._deliver(now, self._agent, event)
        if isinstance(event, s.Tick):
            outward += self._deliver(now, self._coordinator, event)
        return outward

    def _deliver(self, now: float, machine: Agent | Coordinator, event: s.Event) -> list[s.Effect]:
        self._pending.append((machine, event))
        outward = []
        while self._pending:
            machine, event = self._pending.popleft()
            outward += [effect for effect in machine.handle(now, event) if not self._keep_inside(effect)]
        return list(map(_with_endless_lease, outward))

    def _keep_inside(self, effect: s.Effect) -> bool:
        match effect:
            case s.ToCoordinator(_, m.Status() as status):
                self._note(m.Fault(m.Cause.MEMORY, status.overrun) if status.overrun else status.fault)
                self._pending.append((self._coordinator, status))
            case s.ToAgent(_, m.Assignment() as assignment):
                self._note(assignment.fault)
                self._pending.append((self._agent, s.CoordinatorSaid(0, assignment)))
            case s.BeginGeneration(takeover=True):
                log = s.LogState(None, None, Retained(self.generation, None, None))
                self._pending.append((self._coordinator, s.GenerationBegun(self.generation, log, None, is_first=True)))
            case s.RecordPlacement():
                self._pending.append((self._coordinator, s.Placed(None)))
            case s.Spawn(_, role):
                return role is s.Role.LOADER or self.fault is not None
            case _:
                return False
        return True

    def _note(self, fault: m.Fault | None) -> None:
        self.fault = m.root_cause(self.fault, fault) if fault else self.fault


def _with_endless_lease(effect: s.Effect) -> s.Effect:
    match effect:
        case s.ToChild(child, m.Lease() as lease):
            return s.ToChild(child, replace(lease, lease_until=FOREVER_S))
        case s.ToChild(child, m.Join() as join):
            return s.ToChild(child, replace(join, lease=replace(join.lease, lease_until=FOREVER_S)))
    return effect
