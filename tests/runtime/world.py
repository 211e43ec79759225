"""The real state machines in a small scripted world: instant messages, a fixed step time, a log in memory."""

from collections import deque
from dataclasses import dataclass, field

from meshcut.runtime.protocol import Agent, Coordinator, Mission, Timing, WorkerLease
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol import signals as s
from meshcut.store import Retained

TICK_S = 0.05


@dataclass
class Child:
    role: s.Role
    lease: WorkerLease = field(default_factory=WorkerLease)
    inbox: deque = field(default_factory=deque)
    paused: bool = False
    hung: bool = False
    pulse: int = 0
    epoch: int = 0
    rank: int | None = None
    step: int = 0
    saved: bool = False


class Host:
    def __init__(self, world: "World", name: str, slots: int) -> None:
        self.world, self.name = world, name
        self.agent = Agent(name, name, slots, Timing())
        self.children: dict[int, Child] = {}
        self.gone = False

    def feed(self, event: s.Event) -> None:
        self.world.later(lambda: [self._perform(effect) for effect in self._handle(event)])

    def _handle(self, event: s.Event) -> list[s.Effect]:
        return [] if self.gone else self.agent.handle(self.world.now, event)

    def _perform(self, effect: s.Effect) -> None:
        world = self.world
        match effect:
            case s.Spawn(child, role):
                self.children[child] = Child(role)
                self.feed(s.ChildStarted(child, child))
            case s.Kill(child):
                self.children.pop(child, None)
            case s.ToChild(child, message) if child in self.children:
                self.children[child].inbox.append(message)
            case s.ToCoordinator(seat, message) if world.reaches(self.name, seat):
                world.seats[seat].feed(message)
            case s.FetchProgram():
                self.feed(s.ProgramFetched("program", 8, world.last_step))
            case s.Record(event, fields):
                world.record(event, fields)
            case s.Quit():
                self.gone = True
                self.children.clear()
                for seat in world.seats:
                    seat.feed(s.AgentLost(self.name))

    def tick(self) -> None:
        self.feed(s.Tick())
        for index, child in list(self.children.items()):
            if not child.paused:
                self._run(index, child)

    def _run(self, index: int, child: Child) -> None:
        while child.inbox:
            match message := child.inbox.popleft():
                case m.Load() if child.role is s.Role.WORKER:
                    self.feed(s.ChildSaid(index, m.Ready(f"{self.name}:{index}".encode())))
                case m.Feed(epoch, _, _, last):
                    self.feed(s.ChildSaid(index, m.Fed(epoch, last)))
                case m.Join(rank, start, permit):
                    child.rank, child.step, child.epoch, child.saved = rank, start.step, permit.epoch, False
                    self._apply(index, child, message)
                case m.Permit() | m.Abort():
                    self._apply(index, child, message)
        self._apply(index, child, s.Tick())
        child.pulse += not child.hung
        self.feed(s.ChildSaid(index, m.Beat(child.pulse, self.world.now)))
        if (permit := child.lease.permit) and not child.hung:
            self._work(index, child, permit)

    def _work(self, index: int, child: Child, permit: m.Permit) -> None:
        world = self.world
        if child.step in permit.saves and not child.saved:
            child.saved = True
            report = m.SaveReport(child.step, {child.rank: child.step}, world.save_error)
            self.feed(s.ChildSaid(index, m.Saved(child.epoch, report)))
        elif child.lease.allows(world.now, child.epoch, child.step + 1):
            if child.step + 1 == world.raises_at:
                self._apply(index, child, m.Failed(child.epoch, m.Fault(m.Cause.ERROR, "boom", child.rank)))
                return
            child.step, child.saved = child.step + 1, False
            metrics = m.StepMetrics(child.step, {}) if child.rank == 0 else None
            self._apply(index, child, m.StepDone(child.epoch, child.step, metrics))

    def _apply(self, index: int, child: Child, event) -> None:
        for effect in child.lease.handle(self.world.now, event):
            match effect:
                case s.Tell(message):
                    self.feed(s.ChildSaid(index, message))
                case s.Record(name, fields):
                    self.world.record(name, fields)
                    if not child.hung:
                        self.feed(s.ChildSaid(index, m.Ready(f"{self.name}:{index}".encode())))


class Seat:
    def __init__(self, world: "World", mission: Mission) -> None:
        self.world, self.index = world, mission.seat
        self.coordinator = Coordinator(world.now, mission)
        self.paused = False
        self.outcome: m.Outcome | None = None
        self._epoch = 0

    def feed(self, event) -> None:
        if not self.paused:
            self.world.later(lambda: [self._perform(each) for each in self.coordinator.handle(self.world.now, event)])

    def _perform(self, effect: s.Effect) -> None:
        world = self.world
        match effect:
            case s.ToAgent(name, message) if world.reaches(name, self.index):
                world.hosts[name].feed(s.CoordinatorSaid(self.index, message))
            case s.Record(event, fields):
                world.record(event, fields)
            case s.Conclude(outcome):
                self.outcome = outcome
            case s.BeginEpoch(_, takeover) if takeover or self._epoch == world.epoch:
                self._epoch = world.epoch = world.epoch + 1
                self.feed(s.EpochBegun(world.epoch, world.log_state(), {}, is_first=world.epoch == 1))
            case s.RecordPlacement() if self._epoch == world.epoch:
                self.feed(s.Placed(None))
            case s.WriteCommit(step, checksums) if self._epoch == world.epoch:
                assert set(checksums) == {step}, "shards of different steps were mixed"
                world.commits.append(step)
                self.feed(s.Committed(world.log_state()))
            case s.BeginEpoch() | s.RecordPlacement() | s.WriteCommit():
                self.feed(s.Fenced())


class World:
    def __init__(self, hosts=2, slots=2, ranks=4, seats=1, last_step=1000, commit_every=10) -> None:
        self.now, self.epoch, self.last_step = 0.0, 0, last_step
        self.commits: list[int] = []
        self.history: list[dict] = []
        self.cut: set[str] = set()
        self.save_error: str | None = None
        self.raises_at: int | None = None
        self._queue: deque = deque()
        missions = [
            Mission("program", tuple(range(ranks)), last_step, commit_every, None, seat, seats) for seat in range(seats)
        ]
        self.seats = [Seat(self, mission) for mission in missions]
        self.hosts: dict[str, Host] = {}
        for index in range(hosts):
            self.add_host(f"host{index}", slots)

    def add_host(self, name: str, slots: int) -> None:
        self.hosts[name] = host = Host(self, name, slots)
        for seat in self.seats:
            host.feed(s.CoordinatorReached(seat.index))

    def later(self, action) -> None:
        self._queue.append(action)

    def reaches(self, host: str, seat: int) -> bool:
        return host not in self.cut and not self.seats[seat].paused

    def record(self, event: str, fields: dict) -> None:
        self.history.append({"time": self.now, "event": event, **fields})

    def log_state(self) -> s.LogState:
        return s.LogState(self.commits[-1] if self.commits else None, "digest", Retained(self.epoch, None, None))

    def run(self, seconds: float) -> None:
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            for seat in self.seats:
                seat.feed(s.Tick())
            for host in self.hosts.values():
                host.tick()
            while self._queue:
                self._queue.popleft()()

    def events(self, name: str) -> list[dict]:
        return [event for event in self.history if event["event"] == name]

    def worker(self, rank: int) -> tuple[Host, int, Child]:
        return next(
            (host, index, child)
            for host in self.hosts.values()
            for index, child in host.children.items()
            if child.rank == rank and child.lease.permit
        )

    def kill_worker(self, rank: int) -> None:
        host, index, _ = self.worker(rank)
        del host.children[index]
        host.feed(s.ChildExited(index, "was killed"))
