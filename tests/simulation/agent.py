"""The simulated agent process: the real Agent state machine, with a stand-in for AgentService."""

from dataclasses import dataclass
from typing import TYPE_CHECKING

from msgspec.structs import replace

from meshcut.rpc import Address
from meshcut.runtime.protocol import Agent
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.calls import NO_LAST_STEP, Attend, SendResults
from meshcut.runtime.services.local_disk import DiskEffect
from tests.simulation.caller import Desk, Line
from tests.simulation.children import ChildProcess, LoaderProcess, WorkerProcess
from tests.simulation.coordinator import CoordinatorProcess
from tests.simulation.copies import Copies
from tests.simulation.kernel import Process
from tests.simulation.network import LOOPBACK_S

if TYPE_CHECKING:
    from tests.simulation.world import Machine

FORK_S = 0.02
FETCH_S = 0.05
TRANSFER_SILENCE_S = 2.0
BATCHES_AHEAD = 8


@dataclass(eq=False)
class Connection:
    """A simulated TCP connection from an agent to the coordinator with this index."""

    agent: "AgentProcess"
    coordinator: CoordinatorProcess
    index: int
    silent_s: float = 0.0
    """How long the agent has listened in vain, without the time in which it was paused."""


class AgentProcess(Process):
    """Carries out an Agent's effects in the simulated world."""

    def __init__(self, machine: "Machine") -> None:
        super().__init__(machine.clock)
        self.machine, self.world = machine, machine.world
        number = next(self.world.pids)
        self.name = f"{machine.name}/{number}"
        extent = machine.open_shards().log_extent()
        timing = replace(self.world.timing, drain_s=self.world.setup.drain_s)
        has_copies = bool(self.world.setup.copies and machine.open_shards().saves())
        self.core = Agent(self.name, machine.name, machine.slots, timing, extent, machine.failure_domain, has_copies)
        self.children: dict[int, ChildProcess] = {}
        self.copies = Copies(self, Address(machine.name, number)) if self.world.setup.copies else None
        self.slot_files: dict[str, dict[int, int]] = {}
        """What each worker's slots hold."""
        self.copy_files: dict[str, dict[int, int]] = {}
        """The same for its copies of another machine's."""
        self.is_being_replaced = False
        """Whether its disk is deleted once it has left, unless it says that the disk must be kept."""
        self._connections: dict[int, Connection] = {}
        self._compiled_at: dict[tuple[CoordinatorProcess, str], float] = {}
        self.desk = Desk(self) if self.world.setup.has_caller else None
        self.later(0, self.tick)

    @property
    def workers(self) -> list[WorkerProcess]:
        return [child for child in self.children.values() if isinstance(child, WorkerProcess)]

    def tick(self) -> None:
        timing = self.world.timing
        for index, machine in enumerate(self.world.coordinator_hosts):
            if (connection := self._connections.get(index)) is None:
                self._dial(index, machine.coordinator)
            elif connection.silent_s >= timing.silence_s + timing.heartbeat_s:
                self._send(connection, None)
                self.hear(connection, None)
            else:
                connection.silent_s += self.world.setup.tick_s
        stolen_s = self.machine.stolen * self.world.setup.tick_s
        self.feed(s.MachineProbed(self.disk_call_s, stolen_s, self.world.setup.idle_cores, self.transfers))
        self.feed(s.Tick())
        if self.desk:
            self.desk.keep_connected()
        self.later(self.world.setup.tick_s, self.tick)

    def hear(self, connection: Connection, message: m.FromCoordinator | None) -> None:
        """Receives a message from a coordinator. None means that the connection has closed."""
        if self._connections.get(connection.index) is not connection:
            return
        if message is None:
            del self._connections[connection.index]
            self.feed(s.CoordinatorLost(connection.index))
        else:
            connection.silent_s = 0.0
            self.feed(s.CoordinatorSaid(connection.index, message))

    def hear_on_line(self, line: Line, message: tuple) -> None:
        self.desk.hear(line, *message)

    def feed(self, event: s.Event) -> None:
        for effect in self.core.handle(self.clock.read(), event) if self.alive else ():
            self._perform(effect)

    def kill(self) -> None:
        super().kill()
        for child in list(self.children.values()):
            child.hang_up()
            child.kill()
        for connection in self._connections.values() if self.machine.powered else ():
            self._send(connection, None)

    def _perform(self, effect: s.Effect) -> None:
        match effect:
            case s.ToChild(number, message) if child := self.children.get(number):
                child.later(LOOPBACK_S, child.receive, message)
            case s.ToCoordinator(index, message) if connection := self._connections.get(index):
                self._send(connection, message)
            case s.Probe(number) if child := self.children.get(number):
                self.later(0, self.feed, s.Probed(number, child.is_runnable, 0.0, paused=bool(child.pauses)))
            case s.Spawn(number, role) if self.machine.blocked_stage != "fork":
                self.later(FORK_S, self._fork, number, role)
            case s.HangUp(number) if child := self.children.get(number):
                child.later(LOOPBACK_S, child.hang_up)
            case s.Kill(number) if child := self.children.get(number):
                child.kill()
            case s.FreeSlots(file):
                del self.slot_files[file]
            case s.TimeCores():
                self.later(1.0, self.feed, s.CoresTimed((1 - self.machine.stolen) / self.machine.slowness))
            case s.FreeCopies():
                self.copy_files = {}
            case s.ServeSlots():
                self.later(FORK_S, self.feed, s.SlotsServed(Address(self.name, 0)))
            case s.FetchSlots(order, index):
                self._fetch_slots(order, index)
            case s.Record(name, fields):
                self.world.record(name, fields)
            case s.FetchProgram(index) if self.machine.blocked_stage != "fetch":
                address = self.copies.location if self.copies else None
                setup, directory = self.world.setup, self.machine.directory
                program, last_step = self.world.program_of(index)
                fetched = s.ProgramFetched(program, BATCHES_AHEAD, last_step, address, setup.step_deadline_s, directory)
                fetched = replace(fetched, fill_s=setup.fill_s, copy_cost=setup.copy_s and s.CopyCost(*setup.copy_cost))
                fetched = replace(fetched, slots=setup.slot_count)
                if self.desk:
                    fetched = replace(fetched, last_step=NO_LAST_STEP, has_caller=True)
                self.later(FETCH_S, self.feed, fetched)
            case s.FetchAdditionFor():
                self._fetch_addition(effect)
            case Attend(attending):
                self.desk.attend(attending)
            case SendResults(order):
                self.desk.send_results(order)
            case s.Quit(finish):
                for child in list(self.children.values()) if finish else ():
                    child.kill()
                self.kill()
                self.world.agent_quit(self, effect)
            case _ if isinstance(effect, DiskEffect) and self.copies:
                self.start_thread(self.copies.tend, effect)

    def bits_in(self, slot: m.Slot) -> int | None:
        return (self.slot_files | self.copy_files).get(slot.file, {}).get(slot.index)

    def _fetch_slots(self, order: m.FetchCopy, index: int) -> None:
        """The place is torn from the start. It gets what the source holds at the end, under the first hashes."""
        source = self.world.machines[order.address.host.partition("/")[0]].agent

        def is_reachable() -> bool:
            is_there = source and source.alive and not source.pauses and source.name == order.address.host
            return bool(is_there) and self.world.network.connects(self.machine.name, source.machine.name)

        def end() -> None:
            if not (slots and is_reachable()):
                return self.later(TRANSFER_SILENCE_S * bool(slots), self.feed, s.CopyFetched(order.copy, ()))
            for name, slot in zip(names, slots, strict=True):
                self.copy_files[name][index] = source.bits_in(slot) or 0
            copied = tuple(m.Slot(name, index, slot.hash) for name, slot in zip(names, slots, strict=True))
            self.feed(s.CopyFetched(order.copy, copied))

        slots = source.core.find_slots(order.copy) if is_reachable() else ()
        names = [f"copy {position}" for position in range(len(order.copy.ranks))]
        self.world.oracle.fetches_copy(self, order.copy)
        for name in names:
            self.copy_files.setdefault(name, {})[index] = -1
        self.later(self.world.setup.copy_s * self.world.random.uniform(0.5, 1.5), end)

    def _fetch_addition(self, wish: s.FetchAdditionFor) -> None:
        """Looks until the coordinator can be reached and its command has compiled the function."""
        if not (child := self.children.get(wish.child)) or child.wanted != wish.wanted:
            return
        connection, now = self._connections.get(wish.coordinator), self.kernel.now
        if connection and self.world.network.connects(self.machine.name, connection.coordinator.machine.name):
            compiled_at = self._compiled_at.setdefault((connection.coordinator, wish.wanted.name), now)
            if connection.coordinator.alive and now >= compiled_at + self.world.setup.compile_s:
                return child.later(LOOPBACK_S, child.receive, m.AdditionReady(wish.wanted.serial, wish.wanted.name))
        self.later(0.1, self._fetch_addition, wish)

    def _fork(self, number: int, role: s.Role) -> None:
        kind = self.world.worker_type if role is s.Role.WORKER else LoaderProcess
        self.children[number] = child = kind(self, number)
        slot_file = str(number) if role is s.Role.WORKER and self.world.setup.fill_s else ""
        if slot_file:
            self.slot_files[slot_file] = {}
        self.feed(s.ChildStarted(number, child.pid, slot_file))

    def _dial(self, index: int, coordinator: CoordinatorProcess | None) -> None:
        answers = coordinator and coordinator.alive and not coordinator.pauses
        if answers and self.world.network.connects(self.machine.name, coordinator.machine.name):
            self._connections[index] = connection = Connection(self, coordinator, index)
            coordinator.accepted.append(connection)
            self.feed(s.CoordinatorReached(index, bool(self.copies)))

    def _send(self, connection: Connection, message: m.Message | None) -> None:
        self.world.network.send(self, connection.coordinator, connection, message)
