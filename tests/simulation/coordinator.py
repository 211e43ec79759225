"""The simulated coordinator process: the real Coordinator and commit log, with a stand-in for CoordinatorService."""

from typing import TYPE_CHECKING

from meshcut import commits
from meshcut.runtime.protocol import Coordinator
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.calls import ToCaller, Wishes
from meshcut.runtime.protocol.coordinator.leadership import Phase
from meshcut.runtime.services import room
from meshcut.runtime.services.coordinator import READ_LOG_EVERY_S
from meshcut.runtime.services.log_requests import answer, check_copies, end_since
from tests.simulation.caller import Line
from tests.simulation.copies import SimulatedPeers, Turns
from tests.simulation.kernel import Process, sleep
from tests.simulation.work import Meter

if TYPE_CHECKING:
    from tests.simulation.agent import Connection
    from tests.simulation.world import Machine


class CoordinatorProcess(Process):
    """Carries out a Coordinator's effects in the simulated world."""

    def __init__(self, machine: "Machine", index: int) -> None:
        super().__init__(machine.clock)
        self.machine, self.world = machine, machine.world
        self._config = self.world.coordinator_config(index)
        self.core = Coordinator(self.clock.read(), self._config)
        self.meter = Meter(self, self._handle, self._perform)
        self.accepted: list[Connection] = []
        self._routes: dict[str, Connection] = {}
        self._serials: dict[str, int] = {}
        self._shards = machine.open_shards()
        self._cleaning = Turns()
        self._log: commits.CommitLog | None = None
        self._proposal_at = self.world.proposal_at
        self.later(0, self.tick)
        self._line = None
        if self.world.caller:
            self._line = Line(self, self.world.caller, may_break=False)
            self._line.send(self.world.caller, None)
        if self.world.setup.num_coordinators > 1:
            self.start_thread(self._poll_log_for_the_end)

    def tick(self) -> None:
        self.feed(s.Tick())
        self.later(self.world.setup.tick_s, self.tick)

    def feed(self, event) -> None:
        if self.world.setup.is_metered:
            self.meter.submit(event)
        else:
            self._perform(self._handle(event))

    def _handle(self, event) -> list[s.Effect]:
        if isinstance(event, m.Status):
            self.world.oracle.coordinator_heard(self, event.joined, event.fault)
        effects = self.core.handle(self.clock.read(), event)
        for effect in effects:
            if isinstance(effect, s.ToAgent) and isinstance(effect.message, m.Assignment):
                self.world.oracle.assigned(self, effect.message)
        return effects

    def _perform(self, effects: list[s.Effect]) -> None:
        for effect in effects:
            match effect:
                case s.ToAgent(name, message) if route := self._routes.get(name):
                    self.world.network.send(self, route.agent, route, message)
                case s.Record(name, fields):
                    self.world.record(name, fields)
                case _ if isinstance(effect, s.LogRequest):
                    self.start_thread(self._ask_log, effect)
                case ToCaller(standing):
                    self._line.send(self._line.caller, standing)
                case s.Discard(save):
                    self.start_thread(self._clean, self._shards.discard, save)
                case s.MeasureRoom():
                    self.start_thread(self._measure_room, effect)
                case s.Conclude(outcome):
                    self.kill()
                    self.world.concluded(self, outcome)

    def hear(self, connection: "Connection", message: m.Status | m.LargeMetrics | m.Finish | None) -> None:
        """Receives a message from an agent. None means that the connection has closed."""
        if connection not in self.accepted:
            return
        name = connection.agent.name
        if message is not None:
            if isinstance(message, m.Status) and message.serial >= self._serials.get(name, 0):
                self._routes[name], self._serials[name] = connection, message.serial
            self.feed(message)
            return
        self.accepted.remove(connection)
        if self._routes.get(name) is connection:
            del self._routes[name]
            self.feed(s.AgentLost(name))

    def hear_on_line(self, _: Line, wishes: Wishes) -> None:
        self.feed(wishes)

    def kill(self) -> None:
        if self.alive and self.core.generation:
            self.world.leader_died_at[self.machine] = self.kernel.now
        super().kill()
        for connection in self.accepted if self.machine.powered else ():
            self.world.network.send(self, connection.agent, connection, None)

    def _ask_log(self, request: s.LogRequest) -> None:
        try:
            self._log = self._log or self.world.open_log()
            result = None
            if isinstance(request, s.WriteCommit) and self.world.setup.copies:
                ask = SimulatedPeers(self.machine).ask_all
                result = check_copies(self._log, request, ask, lambda: self.core.phase is Phase.RUNNING)
            result = result or answer(self._log, request, self.machine.name, None, self._proposal_at)
        except commits.Fenced:
            result = s.Fenced()
        except (commits.LogUnavailable, OSError) as error:
            result = s.LogFailed(str(error))
        if isinstance(result, s.GenerationBegun) and request.takeover:
            self.world.last_leader = self.machine
        if isinstance(result, s.GenerationBegun | s.Committed):
            self.world.operator.later(0, self.world.oracle.log_answered, result)
        if isinstance(result, s.GenerationBegun | s.Committed | s.RolledBack | s.RoomMade):
            self.start_thread(self._clean, self._shards.collect, result.log.retained)
        self.later(0, self.feed, result)

    def _clean(self, work, argument) -> None:
        with self._cleaning.shared():
            work(argument)

    def _measure_room(self, order: s.MeasureRoom) -> None:
        self._cleaning.await_idle()
        self.later(0, self.feed, room.measure(self._shards, order))

    def _poll_log_for_the_end(self) -> None:
        while True:
            sleep(READ_LOG_EVERY_S)
            try:
                log = self.world.open_log() if self.core.phase is Phase.STANDBY else None
                latest, ended = (log.latest, end_since(log, self._config.log_length_at_start)) if log else (None, None)
            except commits.LogUnavailable:
                continue
            if ended and not self.core.hears_of_hand_over:
                self.later(0, self.feed, m.Finish(self.world.PROGRAM, ended))
            elif latest and latest.step >= self.world.setup.last_step and not self.core.hears_of_hand_over:
                self.later(0, self.feed, m.Finish(self.world.PROGRAM, m.Outcome(latest.step, latest.digest)))
