"""The processes of one machine: a worker for each slot, a warm standby, and the loader.

Workers are alike until a generation starts, so replacing one is a matter of giving its rank to the standby.
"""

import enum
import itertools
from dataclasses import dataclass

from meshcut.runtime.protocol.events import Effect, HangUp, Kill, Probe, Probed, Record, Role, Spawn, ToChild
from meshcut.runtime.protocol.messages import STEP_DEADLINE_S, Cause, Endpoint, Fault, Heartbeat, Load, Timing

STANDBY_WORKERS = 1
PROBE_AFTER_S = 0.6
"""Just over a heartbeat. A pause may be taken to be longer than it is by this much."""


class State(enum.Enum):
    FORKING = enum.auto()
    BLANK = enum.auto()
    LOADING = enum.auto()
    IDLE = enum.auto()
    RUNNING = enum.auto()
    ABORTING = enum.auto()


@dataclass
class Child:
    id: int
    role: Role
    presumed_alive_at: float
    """For judging it, so it gets the benefit of every doubt."""
    confirmed_alive_at: float = float("-inf")
    """For leases, so it gets none: the working thread was surely alive at this time or later."""
    all_confirmed_at: float = float("-inf")
    """And all its links, and the thread that saves."""
    heartbeat_at: float = float("-inf")
    due_at: float = float("inf")
    """For loading, or for coming back from an abort."""
    state: State = State.FORKING
    pid: int = 0
    rank: int | None = None
    endpoint: Endpoint | None = None
    held_rank_in: int = 0
    """The latest generation in which it had its rank."""
    stuck_s: float = 0.0
    saver_hung_s: float = 0.0
    disk_call_s: float = 0.0
    finished: int = 0
    """The latest step, in the generation that it runs."""
    finished_between: tuple[float, float] = (0.0, 0.0)
    """The heartbeat before it, and when the agent heard of it. The agent may have been paused."""
    progress_counter: int = -1
    heard_at: float = 0.0
    probed_at: float = float("-inf")
    cpu_s: float = 0.0

    def enter(self, now: float, state: State) -> None:
        self.state, self.presumed_alive_at, self.stuck_s = state, now, 0.0

    def heartbeat(self, now: float, beat: Heartbeat) -> None:
        self.stuck_s, self.saver_hung_s, self.disk_call_s = beat.stuck_s, beat.saver_hung_s, beat.disk_call_s
        if beat.progress_counter != self.progress_counter:
            self.progress_counter, self.presumed_alive_at, self.confirmed_alive_at = (
                beat.progress_counter,
                now,
                max(self.confirmed_alive_at, self.heartbeat_at),
            )
        self.heard_at, self.heartbeat_at = now, beat.sent_at
        self.all_confirmed_at = beat.sent_at - max(beat.link_silence_s, beat.saver_hung_s)

    def finish(self, now: float, step: int) -> None:
        self.finished, self.finished_between = step, (self.heartbeat_at, now)
        self.presumed_alive_at, self.stuck_s = now, 0.0

    def stall(self, now: float, step: int) -> tuple[float, float]:
        """For how long at least it has done nothing for this step, and since when at the earliest."""
        if self.finished >= step:
            earliest, latest = self.finished_between
            return now - latest, earliest
        return self.stuck_s, self.heartbeat_at - self.stuck_s

    def probed(self, now: float, probe: Probed) -> None:
        """A worker in a long kernel, or due_batch_error of a core, has no progress_counter. But it is not hung.

        A loader sends no heartbeat while the job's code holds Python's interpreter lock, which it may do for as
        long as a batch takes. So a loader counts as alive unless it is paused.
        """
        if probe.runnable or (self.role is Role.LOADER and not probe.paused):
            self.presumed_alive_at = self.confirmed_alive_at = now
        elif probe.cpu_s > self.cpu_s:
            self.presumed_alive_at, self.confirmed_alive_at = (
                max(self.presumed_alive_at, self.probed_at),
                max(self.confirmed_alive_at, self.probed_at),
            )
        self.probed_at, self.cpu_s = now, probe.cpu_s

    def __str__(self) -> str:
        return f"a {self.role.value}" if self.rank is None else f"worker {self.rank}"


class ProcessTable:
    def __init__(self, machine: str, slots: int, timing: Timing, effects: list[Effect]) -> None:
        self.children: dict[int, Child] = {}
        self.by_rank: dict[int, Child] = {}
        self.ranks: tuple[int, ...] = ()
        self.program: str | None = None
        self.loader: Child | None = None
        self._machine = machine
        self._slots = slots
        self._timing = timing
        self._effects = effects
        self._ids = itertools.count()
        self._dismissed: dict[int, float] = {}

    def endpoints(self) -> dict[int, Endpoint]:
        """Empty unless every rank has an idle worker."""
        workers = self.by_rank.items()
        ready = {rank: child.endpoint for rank, child in workers if child.state is State.IDLE and child.endpoint}
        return ready if len(ready) == len(self.ranks) else {}

    def stall(self, now: float, step: int) -> tuple[float, float]:
        """That of the worker which moved last."""
        lengths_s, beginnings = zip(*(child.stall(now, step) for child in self.by_rank.values()), strict=True)
        return min(lengths_s), max(beginnings)

    def unconfirmed_s(self, moment: float) -> float:
        """How long before that moment all running workers and their links were last surely alive."""
        running = (child for child in self.by_rank.values() if child.state is State.RUNNING)
        return max([0.0, *(moment - min(child.confirmed_alive_at, child.all_confirmed_at) for child in running)])

    def spawn_missing(self, now: float, with_standby: bool) -> None:
        if self.loader is None:
            self.loader = self._spawn(now, Role.LOADER)
        wanted = self._slots + (STANDBY_WORKERS if with_standby else 0)
        for _ in range(wanted - (len(self.children) - 1)):
            self._spawn(now, Role.WORKER)

    def started(self, now: float, child: Child, pid: int) -> None:
        child.pid = pid
        child.enter(now, State.BLANK)
        self._load(now, child)

    def load(self, now: float, program: str) -> None:
        """A process loads one program in its life."""
        self.program = program
        for child in list(self.children.values()):
            if child.state is State.BLANK:
                self._load(now, child)
            elif child.state is not State.FORKING:
                self.dismiss(now, child, at_once=True)

    def assign(self, ranks: tuple[int, ...], generation: int) -> None:
        """Gives each rank a worker: the one it had, or else the one nearest to being ready."""
        self.ranks = ranks
        for rank in self.by_rank.keys() - set(ranks):
            self.by_rank.pop(rank).rank = None
        for child in self.by_rank.values():
            if child.held_rank_in < generation - 1:  # Another worker may have had the rank in between.
                self._announce(child)
            child.held_rank_in = generation
        if len(self.by_rank) == len(ranks):
            return
        workers = [child for child in self.children.values() if child.role is Role.WORKER and child.rank is None]
        free = [child for child in workers if child.state in (State.IDLE, State.LOADING)]
        free.sort(key=lambda child: child.state is not State.IDLE)
        for rank, child in zip([rank for rank in ranks if rank not in self.by_rank], free, strict=False):
            child.rank, child.held_rank_in, self.by_rank[rank] = rank, generation, child
            self._announce(child)

    def remove(self, child: Child) -> None:
        del self.children[child.id]
        if child.rank is not None:
            del self.by_rank[child.rank]
        if child is self.loader:
            self.loader = None

    def dismiss(self, now: float, child: Child, at_once: bool = False) -> None:
        self.remove(child)
        if at_once or child.state is not State.ABORTING:
            self._effects.append(Kill(child.id))
        else:
            self._effects.append(HangUp(child.id))
            self._dismissed[child.id] = now + self._timing.grace_s

    def discount_own_pause(self, now: float, seconds: float) -> None:
        """The agent itself was not running for this long, so it cannot say that others were silent."""
        for child in self.children.values():
            child.presumed_alive_at = min(child.presumed_alive_at + seconds, now)

    def probe_quiet_children(self, now: float) -> None:
        """Asks the kernel about the children that may have to go."""
        for child_id in [child_id for child_id, deadline in self._dismissed.items() if now >= deadline]:
            del self._dismissed[child_id]
            self._effects.append(Kill(child_id))
        for child in self.children.values():
            is_quiet = now - max(child.presumed_alive_at, child.probed_at) >= PROBE_AFTER_S
            if child.state is not State.FORKING and (is_quiet or self.find_fault(now, child)):
                self._effects.append(Probe(child.id))

    def find_fault(self, now: float, child: Child) -> Fault | None:
        """Why it has to go. Only just after a probe is that certain: it may have woken inside a long kernel."""
        if now - child.presumed_alive_at >= self._timing.silence_s:
            hung = now - child.heard_at < 2 * self._timing.heartbeat_s
            symptom = "is hung: it has used no processor time" if hung else "has been silent"
            return Fault(
                Cause.HANG,
                f"{child} on {self._machine} {symptom} for {now - child.presumed_alive_at:.1f} s",
                child.rank,
            )
        if child.saver_hung_s >= self._timing.silence_s:
            symptom = f"is hung: the thread that saves has been stopped for {child.saver_hung_s:.1f} s"
            return Fault(Cause.HANG, f"{child} on {self._machine} {symptom}", child.rank)
        if child.state in (State.LOADING, State.ABORTING) and now >= child.due_at:
            return Fault(Cause.DEADLINE, f"{child} on {self._machine} is busy, and past its deadline", child.rank)
        return None

    def _announce(self, child: Child) -> None:
        self._effects.append(Record("worker_started", {"rank": child.rank, "host": self._machine, "pid": child.pid}))

    def _spawn(self, now: float, role: Role) -> Child:
        child = Child(next(self._ids), role, presumed_alive_at=now)
        self.children[child.id] = child
        self._effects.append(Spawn(child.id, role))
        return child

    def _load(self, now: float, child: Child) -> None:
        if self.program is not None:
            child.due_at = now + STEP_DEADLINE_S
            child.enter(now, State.LOADING if child.role is Role.WORKER else State.IDLE)
            self._effects.append(ToChild(child.id, Load(self.program)))
