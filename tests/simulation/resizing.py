"""A simulated run with several plans. The state is a row of numbers that any mesh can hold.

Each step mixes in the name of its plan, as rounding would. So a commit is right only if every step before it ran with
the plan for its shapes, on the mesh that the log has recorded for it.
"""

from dataclasses import dataclass, replace
from random import Random

import msgspec
import numpy as np

from meshcut.commits import Commit, Reader, Save, SaveFailed, Schema, digest
from meshcut.commits.course import StoredPlan
from meshcut.commits.failures import DiskFull
from meshcut.commits.shards.reuse import ShardWriter
from meshcut.runtime.protocol import CoordinatorConfig
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.plans import Plan, plan_of
from meshcut.sharding import Mesh, ceil_div
from tests.commits.support import leaf
from tests.simulation import arithmetic, faults, schedules
from tests.simulation.agent import AgentProcess
from tests.simulation.children import WorkerProcess
from tests.simulation.coordinator import CoordinatorProcess
from tests.simulation.copies import SimulatedPeers
from tests.simulation.oracle import Oracle, Violation
from tests.simulation.world import Machine, Setup, World

WORDS = 840
"""Every mesh of up to eight workers divides this."""


@dataclass(frozen=True)
class ResizingSetup(Setup):
    audit: float = 0.0
    min_workers: int | None = None
    shrink_after_s: float = 3.0
    shape_changes: tuple[int, ...] = ()
    rows: int = WORDS
    """A step is predicted to take as long as its worker with the most of these."""
    peer_s: float = 0.0
    """What each worker is predicted to add to that."""
    planning_s: float = 2.0
    """How long a coordinator needs for the smaller plans."""


def _schema(workers: int) -> Schema:
    mesh = Mesh.of({"data": workers})
    return Schema.of(mesh, [leaf(mesh, "state", (WORDS,), "uint32", "data")])


def _advance(block: np.ndarray, total: int, after: int, workers: int) -> np.ndarray:
    return block * np.uint32(1664525) + np.uint32(arithmetic.advance(1000 * after + workers, total))


class ResizingWorker(WorkerProcess):
    def receive(self, message: m.ToWorker) -> None:
        if isinstance(message, m.Load):
            self.plan = self.world.plans[plan_of(message.program)]
        super().receive(message)

    def _run_generation(self, generation: int, rank: int, start: m.Start) -> None:
        plan, schema, step = self.plan, _schema(self.plan.workers), start.step
        self.world.data_plane.sizes[generation] = len(start.endpoints)
        self._all_reduce(generation, -1, 0)
        ((first, stop),), (size,) = schema.leaves[0].sharding.box((WORDS,), rank), schema.leaves[0].block_shape
        block = np.arange(first, first + size, dtype=np.uint32)
        if checkpoint := start.checkpoint:
            peers = SimulatedPeers(self.machine) if self.world.setup.copies else None
            reader = Reader(checkpoint, lambda *shard: self._shards.sources(checkpoint, peers, *shard))
            reader.read_blocks(schema.leaves, rank, [block])
        self.tell(m.HasState(generation))
        writer = ShardWriter(self._shards, schema, rank, checkpoint, self._may_be_base, lambda *_: None)
        while True:
            if (turn := self._await_turn(generation, step)) == "save":
                self._saving = True
                self.start_thread(self._save, writer, Save(generation, step), block)
                continue
            if isinstance(turn, m.Confirm):
                self._confirm(generation, start, writer, turn, [block])
                continue
            step += 1
            self._compute(self.world.setup.step_s)
            total = self._all_reduce(generation, step, int(block[: stop - first].sum()))
            block = _advance(block, total, plan.after, plan.workers)
            self.world.oracle.stepped_in(generation)
            self.apply(m.StepDone(generation, step, m.StepMetrics(step, {}) if rank == 0 else None))

    def _save(self, writer: ShardWriter, save: Save, block: np.ndarray) -> None:
        schema, rank = writer.schema, writer.rank
        try:
            checksums = {rank: writer.write(save, [block]).checksum}
            report = m.SaveReport(save.step, checksums, partial_digest=digest.partial_digest(schema, rank, [block]))
        except SaveFailed as failure:
            report = m.SaveReport(save.step, {}, str(failure), is_disk_full=isinstance(failure, DiskFull))
        self._saving = False
        self.tell(m.Saved(save.generation, report))
        self.thread.unpark()


class ResizingCoordinator(CoordinatorProcess):
    def __init__(self, machine: Machine, index: int) -> None:
        super().__init__(machine, index)
        smaller = tuple(plan for plan in self.world.plans.values() if plan.workers < self.world.setup.ranks)
        self.later(0, self.feed, s.SmallerPlans((), tuple((plan.after, plan.workers) for plan in smaller)))
        self.later(self.world.setup.planning_s, self.feed, s.SmallerPlans(smaller))


class ResizingOracle(Oracle):
    def __init__(self, world: World) -> None:
        super().__init__(world)
        self.spans: dict[int, tuple[float, float]] = {}
        """When each generation finished its first step and its last."""

    def stepped_in(self, generation: int) -> None:
        now = self.world.kernel.now
        self.spans[generation] = self.spans.get(generation, (now, now))[0], now

    def state_of(self, step: int) -> list[int]:
        state = np.arange(WORDS, dtype=np.uint32)
        for done, workers in enumerate(self._meshes(step)):
            after = max(first for first in (0, *self.world.setup.shape_changes) if first <= done)
            state = _advance(state, int(state.sum()), after, workers)
        return state.tolist()

    def savers_of(self, step: int) -> range:
        return range(ceil_div(WORDS, ceil_div(WORDS, self._meshes(step)[-1])) if step else 1)

    def has_right_shards(self, commit: Commit) -> bool:
        return not commit.step or len(commit.by_rank) == self._meshes(commit.step)[-1]

    def finished(self, outcome: m.Outcome) -> None:
        super().finished(outcome)
        reported = [(event["step"], event["mesh"]) for event in self.world.events("resized")]
        if self._meshes(outcome.committed_step, reported) != self._meshes(outcome.committed_step):
            raise Violation("reports", "the `resized` events name other meshes than the steps have had")

    def _meshes(self, step: int, resizes=None) -> list[int]:
        """Returns the size of the mesh of each step up to this one, by default as the log has it."""
        resizes = self.world.open_log().run.course.resizes if resizes is None else resizes
        sizes = [(0, self.world.setup.ranks), *((after, mesh["data"]) for after, mesh in resizes)]
        return [next(size for after, size in reversed(sizes) if after <= done) for done in range(step)]


class ResizingWorld(World):
    worker_type, oracle_type, coordinator_type = ResizingWorker, ResizingOracle, ResizingCoordinator

    def __init__(self, setup: ResizingSetup, seed: int = 0) -> None:
        self.plans: dict[str, Plan] = {}
        for after, until in zip((0, *setup.shape_changes), (*setup.shape_changes, None), strict=True):
            for size in range(setup.ranks, (setup.min_workers or setup.ranks) - 1, -1):
                rows = ceil_div(setup.rows, size)
                plan = Plan(
                    {"data": size}, tuple(range(size)), after, until, rows + setup.peer_s * size, rows / setup.rows
                )
                if after or size < setup.ranks:
                    stored = StoredPlan(after, plan.mesh, "program", f"plan{size}", b"{}")
                    plan = msgspec.structs.replace(plan, stored=stored, schema=_schema(size))
                self.plans[plan.name] = plan
        super().__init__(setup, seed)

    def coordinator_config(self, index: int) -> CoordinatorConfig:
        setup = self.setup
        scheduled = tuple(plan for plan in self.plans.values() if plan.workers == setup.ranks)
        policy = {"min_workers": setup.min_workers, "shrink_after_s": setup.shrink_after_s}
        return msgspec.structs.replace(super().coordinator_config(index), plans=scheduled, **policy)

    def run_record(self):
        self.schema = _schema(self.setup.ranks)
        return super().run_record()

    def program_of(self, index: int) -> tuple[str, int]:
        plan, last_step = self.coordinator_hosts[index].coordinator.core.plan, self.setup.last_step
        return plan.program(self.PROGRAM), min(plan.until or last_step, last_step)

    @property
    def sizes(self) -> list[int]:
        """The meshes that the `resized` events name."""
        return [event["mesh"]["data"] for event in self.events("resized")]


def draw_resizing(seed: int) -> tuple[ResizingSetup, list[schedules.Fault]]:
    """Draws a run with no spare that loses a machine for long. The next fault strikes during a resize."""
    (drawn, schedule), random = schedules.draw(seed), Random(f"resizing {seed}")
    hosts = random.randint(3, 4)
    last_step = random.randint(30, 50)
    setup = ResizingSetup(
        **vars(drawn)
        | {"ranks": hosts * drawn.slots, "hosts": hosts, "step_s": 0.6, "audit": 0.0, "last_step": last_step},
        min_workers=random.randint(1, hosts - 1) * drawn.slots,
        shrink_after_s=random.choice((0.0, 1.0, 4.0)),
        shape_changes=tuple(sorted(random.sample(range(1, last_step + 2), random.choice((0, 0, 1, 3))))),
        planning_s=random.choice((0.1, 2.0, 8.0)),
    )
    loss = schedules.Fault(
        random.choice((faults.power_loss, faults.partition, faults.pause_machine)),
        (AgentProcess,),
        lasts_s=random.uniform(12, 20),
        after_s=random.uniform(0.2, 8),
    )
    second = replace(schedule[0], after_s=random.choice((2.0, 14.0)), at_write=None, at_event="resized")
    return replace(setup, copies=drawn.copies and 2), [loss, *([second] if seed % 3 else schedule[:1]), *schedule[1:]]


def play_resizing_seed(seed: int, history: list[dict] | None = None) -> schedules.Report:
    """Plays what `draw_resizing` draws."""
    return schedules.play(*draw_resizing(seed), seed, history, ResizingWorld)
