"""The simulated caller: the real Caller state machine, under a program that calls, steps and commits at random.

The batch of step n is the number n, and any other spoils the state. A call adds its argument to the state's sum.
"""

from collections import deque
from random import Random
from typing import TYPE_CHECKING

from meshcut.runtime.protocol import caller, calls
from meshcut.runtime.protocol.caller import Caller, Reply, SendOrder
from tests.simulation import arithmetic
from tests.simulation.kernel import Process, park, sleep
from tests.simulation.network import LOOPBACK_S
from tests.simulation.oracle import Violation

if TYPE_CHECKING:
    from tests.simulation.agent import AgentProcess
    from tests.simulation.world import Machine

MOST_HELD_STEPS = 4
RESEND_S = 0.2
BREAK_CHANCE = 0.02
"""The chance that an agent's connection is reset in place of delivering a message."""


class Line:
    """A TCP connection to the caller. It loses nothing and keeps its order, until it breaks."""

    def __init__(self, peer: Process, callers: "CallerProcess", may_break: bool) -> None:
        self.peer, self.caller, self.is_open = peer, callers, True
        self._may_break, self._world = may_break, callers.world
        self._unsent: deque[tuple[Process, object]] = deque()

    def send(self, receiver: Process, message: object) -> None:
        self._unsent.append((receiver, message))
        if len(self._unsent) == 1:
            self._world.operator.later(self._world.setup.latency_s if self._may_break else LOOPBACK_S, self._deliver)

    def _deliver(self, dark_s: float = 0.0) -> None:
        world = self._world
        if dark_s > world.timing.silence_s or (self._may_break and self.caller.random.random() < BREAK_CHANCE):
            self.is_open = False
            self.peer.later(0, self.peer.desk.keep_connected)
        if self.is_open and not world.network.connects(self.peer.machine.name, self.caller.machine.name):
            world.operator.later(RESEND_S, self._deliver, dark_s + RESEND_S)
            return
        while self.is_open and self._unsent:
            receiver, message = self._unsent.popleft()
            receiver.later(0, receiver.hear_on_line, self, message)


class CallerProcess(Process):
    """Lives as long as its command: through restarts of the coordinator, and until the run ends or the power fails."""

    def __init__(self, machine: "Machine") -> None:
        super().__init__(machine.clock)
        self.machine, self.world = machine, machine.world
        self.random = Random(self.world.random.random())
        self.core = Caller(MOST_HELD_STEPS * caller.STEP_OVERHEAD_BYTES)
        self._leader: Line | None = None
        self._replies: list[Reply] = []
        self._thread = self.start_thread(self._program)

    def hear_on_line(self, line: Line, message: object) -> None:
        match message:
            case None:
                self._leader = line
                self._perform([self.core.wishes])
            case calls.Standing() if line is self._leader:
                self._perform(self.core.hear_leader(message))
            case calls.Attending():
                self._perform(self.core.hear_agent(line, message))
            case (order, results):
                self._perform(self.core.hear_results(line, order, results))

    def _perform(self, actions: list[caller.Action]) -> None:
        if self.core.held_bytes > MOST_HELD_STEPS * caller.STEP_OVERHEAD_BYTES:
            raise Violation("memory", "the caller holds too many batches")
        for action in actions:
            match action:
                case calls.Wishes() if self._leader:
                    self._leader.send(self._leader.peer, action)
                case SendOrder(line, _, order, arguments):
                    line.send(line.peer, (order, arguments))
                case Reply():
                    self._replies.append(action)
                    self._thread.unpark()

    def _ask(self, request: caller.Request) -> Reply:
        self._perform(self.core.ask(request))
        while not self._replies:
            park()
        return self._replies.pop()

    def _program(self) -> None:
        world, random, function = self.world, self.random, ""
        self._ask(caller.Settle())
        if self.core.steps_done < world.oracle.reported_step:
            raise Violation("durability", f"the caller goes on from {self.core.steps_done}, before a reported commit")
        while (done := self.core.steps_done) < world.setup.last_step:
            sleep(random.choice((0.0, 0.0, 0.01, world.setup.thinks_s)))
            if random.random() < 0.5:
                function = f"call/{next(world.pids)}" if not function or random.random() < 0.1 else function
                self._call(function, argument=random.randrange(1 << 30))
            elif random.random() < 0.2:
                self._commit()
            reply = self._ask(caller.Step(done + 1 if done % 3 else None, 0, self._function_of(done + 1)))
            if not reply.error:
                self._require(reply, sum(arithmetic.undisturbed(world.setup.ranks, done)), f"step {done + 1}")
        while not self._commit():
            sleep(1.0)
        self._perform(self.core.end())

    def _function_of(self, step: int) -> str:
        return f"step//{step % 2}" if step % 6 == 5 else "step"

    def _call(self, function: str, argument: int) -> None:
        total = sum(arithmetic.undisturbed(self.world.setup.ranks, self.core.steps_done))
        self._require(self._ask(caller.Call(argument, function)), total + argument, "a call")

    def _commit(self) -> bool:
        if not (error := self._ask(caller.Commit()).error):
            self.world.operator.later(0, self.world.oracle.committed, self.core.steps_done, self.core.standing.digest)
        return not error

    def _require(self, reply: Reply, wanted: int, what: str) -> None:
        results = {rank: result for of_machine in reply.results.values() for rank, result in of_machine.items()}
        if results != dict.fromkeys(range(self.world.setup.ranks), wanted):
            raise Violation("same bits", f"{what} has the results {results}, and not {wanted}")


class Desk:
    """The stand-in for an agent's OrderDesk."""

    def __init__(self, agent: "AgentProcess") -> None:
        self.order: calls.Order | None = None
        self.arguments: int | None = None
        self.results: dict[int, int] = {}
        self._agent, self._line, self._attending = agent, None, None

    def attend(self, attending: calls.Attending) -> None:
        self._line, self._attending = None, attending
        self.keep_connected()

    def keep_connected(self) -> None:
        agent, callers = self._agent, self._agent.world.caller
        is_connected = self._line and self._line.is_open and self._line.caller is callers
        if self._attending and not is_connected and callers.alive:
            self._line = Line(agent, callers, may_break=True)
            self._line.send(callers, self._attending)

    def hear(self, line: Line, order: calls.Order, arguments: int | None) -> None:
        if line is self._line:
            if order != self.order:
                self.order, self.arguments, self.results = order, arguments, {}
            self._agent.feed(calls.OrderArrived(order))

    def send_results(self, order: calls.Order) -> None:
        if self._line:
            self._line.send(self._line.caller, (order, dict(self.results)))
