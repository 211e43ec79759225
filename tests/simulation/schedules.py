"""Draws a cluster and a sequence of faults from a seed, plays them, and requires that the run then ends well."""

from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from random import Random
from unittest import mock

from meshcut.commits import retries
from meshcut.commits.log import compaction
from meshcut.commits.shards import reader
from tests.simulation import faults, kernel, lasting_faults
from tests.simulation.agent import AgentProcess
from tests.simulation.children import LoaderProcess, WorkerProcess
from tests.simulation.coordinator import CoordinatorProcess
from tests.simulation.faults import Strike
from tests.simulation.kernel import Process
from tests.simulation.oracle import ABORT_WITHIN_S, Violation
from tests.simulation.world import Setup, World

RECOVER_WITHIN_S = 30.0
"""Once the last fault is undone, the run has this long beyond what all its steps take."""
TRIGGER_PATIENCE_S = 7.0
HARMLESS_PAUSE_S = 4.0
SLACK_S = 0.05
"""The allowance for the latency of the messages that carry a lease."""

ANY = (WorkerProcess, AgentProcess, CoordinatorProcess)
AGENT_OR_COORDINATOR = (AgentProcess, CoordinatorProcess)
MenuItem = tuple[int, Callable[[Strike], None], tuple[type, ...]]
"""A kind of fault with its weight in the draw, and the types of process that it can strike."""
MENU: list[MenuItem] = [
    (8, faults.kill, (*ANY, LoaderProcess)),
    (10, faults.pause, (*ANY, LoaderProcess)),
    (2, faults.hang, (WorkerProcess,)),
    (2, faults.diverge, (WorkerProcess,)),
    (2, faults.stop, AGENT_OR_COORDINATOR),
    (4, faults.pause_machine, AGENT_OR_COORDINATOR),
    (4, faults.power_loss, AGENT_OR_COORDINATOR),
    (2, faults.power_loss_everywhere, AGENT_OR_COORDINATOR),
    (2, faults.full_disk, AGENT_OR_COORDINATOR),
    (1, faults.slow_disk, AGENT_OR_COORDINATOR),
    (1, faults.cut_data_link, (AgentProcess,)),
    (3, faults.partition, AGENT_OR_COORDINATOR),
    (4, faults.one_way_partition, AGENT_OR_COORDINATOR),
    (2, faults.cut_one_link, AGENT_OR_COORDINATOR),
    (3, faults.slow_link, AGENT_OR_COORDINATOR),
    (3, faults.lossy_network, AGENT_OR_COORDINATOR),
    (2, faults.failed_write, ANY),
    (2, faults.read_status, ANY),
]
LOCAL_DISK_MENU = [
    (3, faults.empty_disk, (AgentProcess,)),
    (3, faults.old_disk, (AgentProcess,)),
    (2, faults.corrupt_disk, (AgentProcess,)),
    (2, faults.etcd_down, AGENT_OR_COORDINATOR),
    (3, faults.slow_etcd, AGENT_OR_COORDINATOR),
]
STALL_MENU = [(8, faults.stuck_disk, AGENT_OR_COORDINATOR), (8, faults.hang_saver, (WorkerProcess,))]
"""These are drawn only by `play_stall_seed`, so that every other seed still gives the schedule that it always gave."""
LOST_DISK_MENU = [
    (8, faults.read_only_disk, (AgentProcess,)),
    (8, faults.dead_leader_disk, AGENT_OR_COORDINATOR),
    (8, faults.lose_holder, (AgentProcess,)),
]
"""Likewise, these are drawn only by `play_disk_seed`."""
DRAIN_MENU = [
    (6, faults.drain, (AgentProcess,)),
    (4, faults.drain_all, (AgentProcess,)),
    (4, faults.rolling_replacement, (AgentProcess,)),
    (6, faults.lose_rack, (AgentProcess,)),
]
"""And these only by `play_drain_seed`."""
DRAIN_S = 3.0
"""Short enough that a drain which finds no heirs is over well within `RECOVER_WITHIN_S`."""
DELAY_MENU = [
    (8, faults.pause, (WorkerProcess,)),
    (4, faults.pause, AGENT_OR_COORDINATOR),
    (3, faults.pause_machine, AGENT_OR_COORDINATOR),
    (2, faults.hang, (WorkerProcess,)),
    (1, faults.slow_link, AGENT_OR_COORDINATOR),
    (1, faults.power_loss, AGENT_OR_COORDINATOR),
]
"""The faults that `play_cut_seed` adds to its first."""
LASTING_MENU = [
    (2, lasting_faults.program_never_arrives, (AgentProcess,)),
    (2, lasting_faults.workers_never_start, (AgentProcess,)),
    (2, lasting_faults.workers_never_load, (AgentProcess,)),
    (2, lasting_faults.data_never_returns, (AgentProcess,)),
    (2, lasting_faults.machine_never_returns, AGENT_OR_COORDINATOR),
    (2, lasting_faults.disk_never_answers, AGENT_OR_COORDINATOR),
    (4, lasting_faults.leader_loses_one_machine, (AgentProcess,)),
    (2, lasting_faults.leader_loses_all_machines, (CoordinatorProcess,)),
]
"""The faults that `play_lasting_seed` adds."""
GET_ROUND_WITHIN_S = 60.0
"""A run with lasting faults has this much longer, however many they are. That makes the 90 s of the checker."""
ALL_END_WITHIN_S = 35.0
EXPLAIN_WITHIN_S = 30.0
EXPLANATIONS = ("waiting", "slow")
STALL_LIMIT_S = 7.0
"""Short enough for the longest faults to reach it."""


@dataclass(frozen=True)
class Fault:
    """A scheduled fault. It strikes `after_s` after the previous one, or from then on at a given write or event."""

    kind: Callable[[Strike], None]
    victims: tuple[type, ...]
    lasts_s: float
    after_s: float
    at_write: int | None = None
    """If set, it strikes at this many writes from then, and its victim is whoever makes that write."""
    at_event: str | None = None


@dataclass
class Report:
    """What happened in one schedule."""

    history: list[dict]
    seconds: float
    writes: int
    slowest_abort_s: float
    struck: Counter = field(default_factory=Counter)


def draw(seed: int, always: Sequence[MenuItem] = ()) -> tuple[Setup, list[Fault]]:
    """Returns the setup and the faults of a seed. The kinds in `always` are added to those that the seed selects."""
    random = Random(seed)
    setup = _draw_setup(random)
    menu = MENU + (LOCAL_DISK_MENU if setup.copies else [])
    menu = random.sample(menu, random.choice((2, 4, len(menu))))  # A few kinds, often, meet each other more.
    menu += always
    drawn = []
    for index in range(random.choice((1, 2, 3, 3, 4, 5, 8))):
        _, kind, victims = random.choices(menu, [weight for weight, *_ in menu])[0]
        lasts_s = random.uniform(*random.choice([(0.05, 1), (1, 4), (3, 4), (4, 6.5), (ABORT_WITHIN_S, 12)]))
        after_s = random.uniform(0, 0.7 * setup.last_step * setup.step_s if index == 0 else random.choice((0.2, 2, 5)))
        trigger = "write" if kind is faults.failed_write else random.choice(["time", "time", "write", "event"])
        if trigger == "write":
            drawn.append(Fault(kind, victims, lasts_s, after_s / 2, at_write=random.randrange(1, 40)))
        elif trigger == "event" and index:
            event = random.choice(["abort", "failure", "resume", "worker_started", "commit"])
            drawn.append(Fault(kind, victims, lasts_s, 0.0, at_event=event))
        else:
            drawn.append(Fault(kind, victims, lasts_s, after_s))
    return setup, drawn


def _draw_setup(random: Random) -> Setup:
    needed, slots = random.choice([(1, 2), (2, 1), (2, 1), (2, 1), (3, 1), (3, 1), (2, 2), (4, 1)])
    copies = random.choice([None, None, 2, min(needed, 3)]) if needed > 1 else None
    step_s = random.choice((0.3, 0.6, 0.6, 1.0, 1.0, 6.0))
    return Setup(
        ranks=needed * slots - (slots > 1 and needed > 1 and random.random() < 0.5),
        hosts=needed + random.choice((0, 0, 1, 1, 2)),
        slots=slots,
        num_coordinators=random.choice((1, 1, 2, 2, 3)),
        coordinators_have_workers=random.random() < 0.5,
        copies=copies,
        last_step=random.randint(4, 12) if step_s < 5 else 3,
        commit_every=random.choice((1, 2, 3, 3, None)),
        keep=random.choice((1, 2)),
        survives_abort=random.random() < 0.85,
        step_s=step_s,
        load_s=random.choice((0.05, 0.5)),
        restart_s=random.choice((0.05, 0.3, 1.0)),
        tick_s=random.choice((0.1, 0.25, 0.25, 0.25)),
        latency_s=random.choice((0.0005, 0.02)),
        disk_s=random.choice((0.002, 0.05)),
        drift=random.choice((0.0, 0.001, 0.02)),
    )


class Nemesis:
    """Injects a schedule's faults one after another, like the process of this name in Jepsen."""

    def __init__(self, world: World, schedule: list[Fault]) -> None:
        self.world = world
        self.struck: Counter = Counter()
        self.all_alive_at = 0.0
        self._waiting = list(schedule)
        self._arm_next()

    @property
    def is_done(self) -> bool:
        return not self._waiting

    def rest(self) -> None:
        """Drops the faults that have not struck yet."""
        self._waiting.clear()

    def _arm_next(self) -> None:
        if self._waiting:
            self.world.operator.later(self._waiting[0].after_s, self._arm, self._waiting[0])

    def _arm(self, fault: Fault) -> None:
        world = self.world
        if fault.at_write:
            world.trap = world.writes + fault.at_write, lambda writer: self._strike(fault, writer)
        elif fault.at_event:
            soon_s = world.random.choice((0.0, 0.001, 0.03))
            world.on_event = lambda event: event == fault.at_event and world.operator.later(soon_s, self._strike, fault)
        world.operator.later(TRIGGER_PATIENCE_S if fault.at_write or fault.at_event else 0, self._strike, fault)

    def _strike(self, fault: Fault, writer: Process | None = None) -> bool:
        world = self.world
        if not self._waiting or self._waiting[0] is not fault:
            return False
        self._waiting.pop(0)
        world.trap = world.on_event = None
        victim = writer if isinstance(writer, fault.victims) else self._choose(fault.victims, writer)
        if victim:
            what = {"kind": fault.kind.__name__, "victim": type(victim).__name__, "host": victim.machine.name}
            world.record("fault", {**what, "lasts_s": fault.lasts_s, "at_write": writer and world.writes})
            fault.kind(Strike(world, victim, fault.lasts_s))
            self.struck[fault.kind.__name__] += 1
        self.all_alive_at = max(self.all_alive_at, world.kernel.now + fault.lasts_s)
        self._arm_next()
        return fault.kind is faults.failed_write

    def _choose(self, victims: tuple[type, ...], writer: Process | None) -> Process | None:
        machines = [writer.machine] if writer else self.world.machines.values()
        processes = [process for machine in machines for process in machine.processes]
        kinds = [kind for kind in victims if any(isinstance(process, kind) for process in processes)]
        if not kinds:
            return None
        kind = self.world.random.choice(kinds)
        return self.world.random.choice([process for process in processes if isinstance(process, kind)])


def play(
    setup: Setup, schedule: list[Fault], seed: int, history: list[dict] | None = None, kind: type[World] = World
) -> Report:
    """Plays a schedule. It raises Violation, or whatever the system raised, and fills in `history` even then."""
    world = kind(setup, seed)
    world.history = [] if history is None else history
    nemesis = Nemesis(world, schedule)
    usual_s = RECOVER_WITHIN_S + 2 * setup.last_step * _step_s(setup)
    with world:
        while not world.kernel.stopped:
            world.run(1.0)
            allowed_s = usual_s + GET_ROUND_WITHIN_S * bool(world.spoiled_hosts or world.spoiled_coordinators)
            if nemesis.is_done and world.kernel.now > nemesis.all_alive_at + allowed_s:
                raise Violation("progress", f"the run is not over {allowed_s:.0f} s after the last fault was undone")
            if nemesis.is_done:
                _require_explanation(world, nemesis.all_alive_at)
        if world.spoiled_coordinators:
            _see_all_end(world, nemesis)
    if (took_s := world.oracle.slowest_abort_s) > world.timing.abort_by_s * (1 + 2 * setup.drift) + SLACK_S:
        raise Violation("slack", f"an abort took {took_s:.2f} s, which is longer than any lease should last")
    if _is_harmless(schedule) and world.events("abort"):
        raise Violation("no false alarm", "a short pause, or nothing at all, caused an abort")
    return Report(world.history, world.kernel.now, world.writes, world.oracle.slowest_abort_s, nemesis.struck)


def _step_s(setup: Setup) -> float:
    """Returns how long a step takes when nothing goes wrong."""
    return setup.step_s * setup.slowness * (2 if setup.audit == 1 else 1)


def _require_explanation(world: World, faults_ended_at: float) -> None:
    """Requires that a run which has stood still for long has said why."""
    kinds = ("step", "commit", "resume", *EXPLANATIONS)
    last = next((event for event in reversed(world.history) if event["event"] in kinds), {"event": "", "time": 0.0})
    silent_s = world.kernel.now - max(last["time"], faults_ended_at) - _step_s(world.setup)
    if last["event"] not in EXPLANATIONS and silent_s > EXPLAIN_WITHIN_S:
        raise Violation("explanation", f"the run has waited for {silent_s:.0f} s, and has not said what for")


def _see_all_end(world: World, nemesis: Nemesis) -> None:
    """Requires that every coordinator which can read the log ends with the run, whomever else it can reach."""
    nemesis.rest()
    world.setup, world.kernel.stopped = replace(world.setup, attended=False), False
    world.run(max(nemesis.all_alive_at - world.kernel.now, 0) + ALL_END_WITHIN_S)
    for host in world.coordinator_hosts:
        if host.coordinator and host.coordinator.alive and not host.disk_stalls:
            raise Violation("progress", f"{host.name} is in {host.coordinator.core.phase.name} after the run has ended")


def _is_harmless(schedule: list[Fault]) -> bool:
    pauses = (faults.pause, faults.pause_machine)
    return len(schedule) <= 1 and all(one.kind in pauses and one.lasts_s < HARMLESS_PAUSE_S for one in schedule)


def play_at_every_write(kind: Callable[[Strike], None], lasts_s: float, copies: int | None) -> None:
    """Plays a short run once for each write or sync that it makes, with the fault just before that one."""
    setup = Setup(
        ranks=2, hosts=3, slots=1, num_coordinators=2, copies=copies, last_step=3, commit_every=1, keep=1, step_s=0.3
    )
    for write in range(1, play(setup, [], seed=0).writes + 1):
        assert play(setup, [Fault(kind, ANY, lasts_s, after_s=0.0, at_write=write)], seed=0).struck, write


def play_seed(seed: int, history: list[dict] | None = None) -> Report:
    """Plays the schedule that a seed draws."""
    return play(*draw(seed), seed, history)


def play_cut_seed(seed: int, history: list[dict] | None = None) -> Report:
    """Cuts a data link or makes a worker diverge, often in a long kernel, and then piles on faults that delay the news.

    Most are brief pauses of any process, and the rest are a slow link and the loss of a machine.
    """
    random = Random(seed)
    setup = replace(_draw_setup(random), last_step=3, step_s=random.choice((0.6, 6.0, 20.0)))
    first = random.choice([(faults.cut_data_link, (AgentProcess,))] * 3 + [(faults.diverge, (WorkerProcess,))])
    schedule = [Fault(*first, lasts_s=12.0, after_s=random.uniform(1.5, 1.5 + setup.step_s))]
    for _ in range(random.randint(1, 8)):
        _, kind, victims = random.choices(DELAY_MENU, [weight for weight, *_ in DELAY_MENU])[0]
        schedule.append(Fault(kind, victims, random.uniform(1, HARMLESS_PAUSE_S), after_s=random.uniform(0, 3)))
    return play(setup, schedule, seed, history)


def draw_crowded(seed: int) -> tuple[Setup, list[Fault]]:
    """Like `draw`, on 8 to 32 working machines, where the leader no longer acts on each status by itself."""
    setup, schedule = draw(seed)
    needed = -(-setup.ranks // setup.slots)
    added = Random(f"crowded {seed}").choice((8, 8, 12, 32)) - needed
    return replace(setup, ranks=setup.ranks + added * setup.slots, hosts=setup.hosts + added), schedule


def play_crowded_seed(seed: int, history: list[dict] | None = None) -> Report:
    """Plays what `draw_crowded` draws."""
    return play(*draw_crowded(seed), seed, history)


def draw_driven(seed: int) -> tuple[Setup, list[Fault]]:
    """Like `draw`, with a caller that gives most batches and makes calls, and so with one coordinator."""
    setup, schedule = draw(seed)
    setup = replace(setup, audit=1) if seed % 4 == 3 else setup
    return replace(setup, has_caller=True, num_coordinators=1, thinks_s=setup.step_s / 2), schedule


def play_driven_seed(seed: int, history: list[dict] | None = None) -> Report:
    """Plays what `draw_driven` draws."""
    return play(*draw_driven(seed), seed, history)


def play_stall_seed(seed: int, history: list[dict] | None = None) -> Report:
    """Like `play_seed`, with stuck disks and hung saving threads among the faults, and a short stall limit."""
    setup, schedule = draw(seed, STALL_MENU)
    return play(replace(setup, stall_limit_s=STALL_LIMIT_S), schedule, seed, history)


def play_disk_seed(seed: int, history: list[dict] | None = None) -> Report:
    """Like `play_seed`, always on local disks, which may turn read-only, die under the leader or be lost in a save."""
    setup, schedule = draw(seed, LOST_DISK_MENU)
    setup = replace(setup, copies=setup.copies or 2, hosts=max(setup.hosts, 2), stall_limit_s=STALL_LIMIT_S)
    with mock.patch.object(retries, "time", kernel), mock.patch.object(reader, "time", kernel):  # Reads wait and retry.
        return play(setup, schedule, seed, history)


def draw_drains(seed: int) -> tuple[Setup, list[Fault]]:
    """Like `draw`, on local disks in uneven racks. It begins with a drain, a replacement or a lost rack."""
    (setup, schedule), random = draw(seed, DRAIN_MENU), Random(f"drain {seed}")
    copies, hosts = setup.copies or 2, max(setup.hosts, 2) + random.randint(0, 3)
    racks = [*"abc"[:copies], *random.choices("abcd", k=hosts - copies)]
    random.shuffle(racks)
    setup = replace(setup, keep=random.choice((1, 2, "auto")), keep_every=random.choice((None, 2, 3)))
    setup = replace(setup, copies=copies, hosts=hosts, racks="".join(racks), drain_s=DRAIN_S)
    _, kind, victims = random.choice(DRAIN_MENU)
    first = Fault(kind, victims, random.uniform(0.1, 8), random.uniform(0.3, 0.8) * setup.last_step * setup.step_s + 1)
    return setup, [first, *schedule[1:]]


def play_drain_seed(seed: int, history: list[dict] | None = None) -> Report:
    """Plays what `draw_drains` draws."""
    return play(*draw_drains(seed), seed, history)


def draw_spares(seed: int) -> tuple[Setup, list[Fault]]:
    """Like `draw`, on local disks and with many spares. The machines that have the copies are first away together."""
    (setup, schedule), random = draw(seed), Random(f"spares {seed}")
    hosts = max(setup.hosts, 2)
    setup = replace(setup, copies=setup.copies or 2, hosts=hosts + random.randint(1, hosts))
    after_s = random.uniform(0.3, 0.9) * setup.last_step * setup.step_s + 1
    first = Fault(faults.outage_of_all_that_work, (AgentProcess,), random.uniform(1, 12), after_s)
    return setup, [first, *schedule[1:]]


def play_spares_seed(seed: int, history: list[dict] | None = None) -> Report:
    """Plays what `draw_spares` draws."""
    return play(*draw_spares(seed), seed, history)


def draw_frozen(seed: int) -> tuple[Setup, list[Fault]]:
    """Like `draw` and `draw_drains` in turn, with leaves that seldom or never change, so that commits have bases."""
    (setup, schedule), random = (draw, draw_drains)[seed % 2](seed), Random(f"frozen {seed}")
    periods = tuple(random.choices((2, 3, 5, 8, 1000, 1000), k=random.randint(1, 3)))
    keep, keep_every = random.choice((1, 2, "auto", None)), random.choice((None, None, 3, 4))
    return replace(setup, periods=periods, keep=keep, keep_every=keep_every, last_step=setup.last_step + 3), schedule


def play_frozen_seed(seed: int, history: list[dict] | None = None) -> Report:
    """Plays what `draw_frozen` draws."""
    return play(*draw_frozen(seed), seed, history)


def draw_compacted(seed: int) -> tuple[Setup, list[Fault]]:
    """Like `draw_frozen`, with a standby and the log in etcd. A coordinator first sleeps while the other goes on."""
    (setup, schedule), random = draw_frozen(seed), Random(f"compacted {seed}")
    setup = replace(setup, copies=setup.copies or 1, compacts=True, num_coordinators=2, commit_every=1, step_s=0.6)
    first = Fault(faults.pause, (CoordinatorProcess,), random.uniform(8, 14), 2.0, at_write=random.randrange(1, 60))
    return replace(setup, last_step=16, periods=setup.periods[:1]), [first, *schedule[1:]]


def play_compacted_seed(seed: int, history: list[dict] | None = None) -> Report:
    """Plays what `draw_compacted` draws. The log is compacted at every commit, up to the entry before it."""
    with mock.patch.multiple(compaction, TAIL_ENTRIES=1, SWEPT_ENTRIES=12):
        return play(*draw_compacted(seed), seed, history)


def play_move_seed(seed: int, history: list[dict] | None = None) -> Report:
    """Like `play_seed`, with a slow machine and a spare. The faults begin as the machine is reported or gives way."""
    setup, (first, *others) = draw(seed)
    setup = replace(setup, slowness=4.0, hosts=setup.hosts + 1, step_s=0.5, last_step=20)
    first = replace(first, after_s=5.0, at_write=None, at_event=("slow", "moved")[seed % 2])
    return play(setup, [first, *others], seed, history)


def draw_lasting(seed: int) -> tuple[Setup, list[Fault]]:
    """Like `draw`, with up to three faults among the others that are never undone."""
    (setup, schedule), random = draw(seed), Random(f"lasting {seed}")
    for _ in range(random.randint(1, 3)):
        _, kind, victims = random.choices(LASTING_MENU, [weight for weight, *_ in LASTING_MENU])[0]
        schedule.insert(random.randint(0, len(schedule)), Fault(kind, victims, 0.0, after_s=random.uniform(0, 3)))
    more = {"hosts": setup.hosts + random.randint(0, 1), "num_coordinators": random.randint(setup.num_coordinators, 3)}
    return replace(setup, stall_limit_s=STALL_LIMIT_S, **more), schedule


def play_lasting_seed(seed: int, history: list[dict] | None = None) -> Report:
    """Plays what `draw_lasting` draws. A whole mesh is left, so no phase of the run may last for ever."""
    return play(*draw_lasting(seed), seed, history)


def draw_audited(seed: int) -> tuple[Setup, list[Fault]]:
    """Like `draw`, with every step repeated. A worker first gets a bit wrong, and the next fault follows soon."""
    (setup, (second, *others)), random = draw(seed), Random(f"audited {seed}")
    first = Fault(faults.wrong_bit, (WorkerProcess,), 0.0, after_s=1 + random.random() * setup.last_step * setup.step_s)
    if random.random() < 0.5:
        second = replace(second, after_s=0.0, at_write=None, at_event=random.choice(["corruption", "barred"]))
    else:
        second = replace(second, after_s=random.uniform(0, 4 * setup.step_s))
    return replace(setup, audit=1, hosts=setup.hosts + 1), [first, second, *others]


def play_audited_seed(seed: int, history: list[dict] | None = None) -> Report:
    """Plays what `draw_audited` draws."""
    return play(*draw_audited(seed), seed, history)


def play_flags_seed(seed: int, history: list[dict] | None = None) -> Report:
    """Like `play_seed`, with standbys, one of which is soon started again with other flags."""
    setup, schedule = draw(seed)
    setup = replace(setup, num_coordinators=max(setup.num_coordinators, 2))
    first = Fault(
        faults.standby_with_other_flags, (CoordinatorProcess,), lasts_s=0.0, after_s=Random(seed).uniform(0.2, 3)
    )
    return play(setup, [first, *schedule], seed, history)
