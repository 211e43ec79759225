"""Checks the promises during a simulated run. The oracle sees everything, including what would survive a power cut."""

import math
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from meshcut.commits import Commit, Damaged, Reader, Save, Shards
from meshcut.commits.log import entries
from meshcut.job.hashes import Chain, hash_of_batch
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol import messages as m
from meshcut.runtime.protocol.policy import Policy
from tests.simulation import arithmetic

if TYPE_CHECKING:
    from tests.simulation.agent import AgentProcess
    from tests.simulation.children import WorkerProcess
    from tests.simulation.coordinator import CoordinatorProcess
    from tests.simulation.world import Machine, World

ABORT_WITHIN_S = 10.0
WAKING_S = 0.1
"""A worker that was paused has this long after waking to abort."""


class Violation(AssertionError):
    """Raised when a promise is broken."""

    def __init__(self, promise: str, detail: str) -> None:
        super().__init__(f"{promise}: {detail}")
        self.promise = promise


def _casts_doubt(fault: m.Fault) -> bool:
    return fault.cause in (m.Cause.DIVERGENCE, m.Cause.CORRUPTION) or "has diverged" in fault.reason


def _entry(backend, index: int) -> entries.Entry:
    return entries.decode(backend.read(index) or backend.whole[index], index)


def _paths(shards: Shards, parts: tuple[Commit, ...]) -> list[Path]:
    return [shards.path(part.save, rank) for part in parts for rank in part.shards]


class Oracle:
    """The checks, which the simulated processes call as things happen."""

    def __init__(self, world: "World") -> None:
        self.world = world
        self.reported_step = -1
        self.disks_lost = 0
        self.purged: Save | None = None
        """A base that the test has deleted. A commit that uses it needs a reserve of every rank instead."""
        self.made_nans: dict[tuple[int, int], m.NanChanges] = {}
        self.slowest_abort_s = 0.0
        self._reported_before: dict[int, int] = {}
        """The latest step that had been reported when each generation began."""
        self._members: dict[int, dict[int, WorkerProcess]] = {}
        self._joined_at: dict[tuple[int, int], float] = {}
        self._aborted_at: dict[int, dict[int, float]] = {}
        self._entries_checked = 0
        self._spoiled_generations: set[int] = set()
        self._culprits: set[tuple[int | None, str | None]] = set()
        self._policies: dict[int, Policy] = {}
        self.rescues: dict[int, int] = {}
        """The step of each generation that has begun from slots."""
        self._agents_doubts: set[tuple[int, AgentProcess]] = set()
        self._coordinators_doubts: set[tuple[int, CoordinatorProcess]] = set()
        """Who has heard of a fault after which no state of a generation can be trusted."""
        self._last_started: dict[CoordinatorProcess, int] = {}
        self._last_reported, self._has_one_leader = 0, world.setup.num_coordinators == 1
        self._kept: list[Save] = []
        self._writer: tuple[int, str] = (0, "")

    @property
    def generation(self) -> int:
        """The latest that the log has begun."""
        return self._writer[0]

    # No mixing of steps.

    def stepped(self, generation: int, rank: int, step: int, state: int) -> None:
        if generation in self._spoiled_generations:
            return  # Its commits are still checked.
        if state != arithmetic.undisturbed(self.world.setup.ranks, step)[rank]:
            raise Violation("same bits", f"rank {rank} has the wrong state after step {step}")

    def state_of(self, step: int) -> list[int]:
        """Returns what the commit of a step must hold."""
        return arithmetic.undisturbed(self.world.setup.ranks, step)

    def savers_of(self, step: int) -> range:
        """Returns the ranks that have a shard of a step."""
        return range(self.world.setup.ranks)

    def has_right_shards(self, commit: Commit) -> bool:
        return bool(self.world.setup.periods) or commit.shards == arithmetic.shards(self.world.setup.ranks, commit.step)

    def read_slow(self, rank: int, step: int, blocks: list[np.ndarray]) -> None:
        if not np.array_equal(blocks, arithmetic.slow_blocks(self.world.setup.periods, rank, step)):
            raise Violation("same bits", f"rank {rank} has a leaf of another step than {step}")

    # Only a machine that has computed wrongly is blamed for it.

    def flipped(self, generation: int, rank: int, machine: "Machine") -> None:
        self._spoiled_generations.add(generation)
        self._culprits |= {(rank, machine.name), (None, None)}

    def blamed(self, rank: int | None, host: str | None) -> None:
        if (rank, host) not in self._culprits:
            raise Violation("no false alarm", f"rank {rank} on {host} is blamed, and has flipped no bit")

    # Fencing.

    def log_answered(self, answer: s.GenerationBegun | s.Committed) -> None:
        if isinstance(answer, s.GenerationBegun):
            if answer.generation in self._reported_before:
                raise Violation("fencing", f"generation {answer.generation} was begun twice")
            self._reported_before[answer.generation] = self.reported_step
        backend = self.world.backend()
        for index in range(self._entries_checked, backend.last() + 1):
            entry = _entry(backend, index)
            self._entries_checked = index + 1
            if isinstance(entry.body, entries.NewGeneration) and entry.head.generation > self._writer[0]:
                self._writer = entry.head.generation, entry.writer
            elif (entry.head.generation, entry.writer) != self._writer:
                raise Violation("fencing", f"entry {index} is not from the leader of generation {self._writer[0]}")
            if isinstance(body := entry.body, Commit) and not self.has_right_shards(body):
                raise Violation("same bits", f"entry {index} does not name the shards of step {body.step}")
            if isinstance(body, Commit) and self.rescues and not self.world.setup.has_caller:
                self._check_data(body)
            if isinstance(body, Commit):
                if self._kept and self.reported_step < self._kept[-1].step < body.step:
                    raise Violation("reports", f"entry {index} follows a commit that has had no event")
                self._check_policy(entry.head, body.save)

    def _check_data(self, commit: Commit) -> None:
        """A commit has the hash of all its batches, whichever leader has compared them."""
        chain = Chain(1, 0)
        for step in range(1, commit.step + 1):
            chain = chain.then(hash_of_batch({("corpus", ""): 0, ("batch", "x"): 2 * step}))
        if commit.step and (commit.data is None or commit.data.chain != chain):
            raise Violation("same data", f"the commit of step {commit.step} records other batches")

    def _check_policy(self, head: entries.Head, save: Save) -> None:
        """A commit retires only what the --keep in the log lets go, whatever its leader was started with."""
        if head.run_at not in self._policies:
            self._policies[head.run_at] = Policy.of(self.world.open_log()._run(head.run_at))
        keep, before = self._policies[head.run_at].kept_commits[0], self._kept
        self._kept = [each for each in (*before, save) if each >= head.oldest]
        retires = head.went_back_at is None and any(each < head.oldest and each.step < save.step for each in before)
        if retires and len({each.step for each in self._kept}) < (keep or math.inf):
            raise Violation("durability", f"the commit of step {save.step} retires what --keep {keep or 0} keeps")

    def joined(self, worker: "WorkerProcess", join: m.Join) -> None:
        generation = join.lease.generation
        if self._members.setdefault(generation, {}).setdefault(join.rank, worker) is not worker or worker.generation:
            raise Violation(
                "fencing", f"rank {join.rank} of generation {generation} was given twice, or to a busy worker"
            )
        self._joined_at[generation, join.rank] = self.world.kernel.now
        if join.start.kept:
            self._rescued(generation, join.start, worker.agent)
        resumed = join.start.step if join.start.checkpoint or join.start.kept else -1
        if resumed < self._reported_before[generation]:
            raise Violation("durability", f"generation {generation} goes on from {resumed}, before a reported commit")

    # Slots.

    def fills_slot(self, agent: "AgentProcess") -> None:
        """Each worker has two slots, and a dead worker's go before its successor has any."""
        agent.later(0, self._count_slots, agent)

    def _count_slots(self, agent: "AgentProcess") -> None:
        given = {worker: worker._join.slot_file for worker in agent.workers if worker._join and worker._join.slot_file}
        if len(set(given.values())) < len(given):
            raise Violation("slots", f"two workers of {agent.name} may write one file")
        idle = {file for worker, file in given.items() if not worker.generation}
        if len({name for name, file in agent.slot_files.items() if file} - idle) > agent.machine.slots:
            raise Violation("memory", f"{agent.name} has more slots than its plan counts")

    def fetches_copy(self, agent: "AgentProcess", copy: m.SlotCopy) -> None:
        if len(copy.ranks) > agent.machine.slots:
            raise Violation("memory", f"{agent.name} has no room for a copy of {len(copy.ranks)} ranks")

    def lost_slot(self, is_needed: bool) -> None:
        if is_needed and not self.world.slots_spoiled and self.world.setup.slot_count > 1:
            raise Violation("slots", "a kept step was overwritten or freed")

    def _rescued(self, generation: int, start: m.Start, agent: "AgentProcess") -> None:
        """A machine that is gone takes its doubts along. Without copies, nothing can then be rescued."""
        self.rescues[generation] = start.step
        doubters = {one for doubted, one in self._agents_doubts if doubted == start.kept.generation}
        are_gone = self.world.setup.copy_s and agent not in doubters and all(map(self._is_gone, doubters))
        if doubters and not are_gone:
            raise Violation("slots", f"step {start.step} is rescued after a fault that casts doubt on it")

    def _is_gone(self, agent: "AgentProcess") -> bool:
        """Returns whether an agent is dead, or is paused or cut off, which no leader can tell from that."""
        is_cut_off = not self.world.network.connects(agent.machine.name, self.world.last_leader.name)
        return not agent.alive or agent.pauses > 0 or is_cut_off

    def worker_heard(self, agent: "AgentProcess", abort: m.Abort) -> None:
        if _casts_doubt(abort.fault):
            self._agents_doubts.add((abort.generation, agent))

    def coordinator_heard(self, coordinator: "CoordinatorProcess", generation: int, fault: m.Fault | None) -> None:
        """It counts whether or not the coordinator leads, and whatever becomes of the machine that has told it."""
        if fault and _casts_doubt(fault):
            self._coordinators_doubts.add((generation, coordinator))

    def assigned(self, leader: "CoordinatorProcess", assignment: m.Assignment) -> None:
        """A leader never begins a rescue against a doubt that it has heard of, or has had itself."""
        started, start = self._last_started.get(leader, 0), assignment.start
        self.coordinator_heard(leader, started, assignment.fault)
        if start and assignment.generation > started:
            self._last_started[leader] = assignment.generation
            if start.kept and (start.kept.generation, leader) in self._coordinators_doubts:
                raise Violation("slots", f"step {start.step} is rescued by a leader that has heard a doubt of it")

    def reported(self, event: str, step: int) -> None:
        """A run resumes only from a commit, and reports nothing of a rescue before it has one."""
        if self.rescues and event == "resume":
            commit = self.world.open_log().as_proposed().latest
            if step > (commit.step if commit else 0):
                raise Violation("resume", f"the run resumes from step {step}, which is not committed")
        if self.rescues and event == "step" and self._has_one_leader and step != self._last_reported + 1:
            raise Violation("resume", f"step {step} follows step {self._last_reported} with no resume")
        self._last_reported = step

    # No reported commit is lost.

    def committed(self, step: int, digest: str) -> None:
        world = self.world
        if digest != arithmetic.digest_of(tuple(self.state_of(step))):
            raise Violation("same bits", f"the commit of step {step} is not that step's state")
        self.reported_step = max(self.reported_step, step)
        backend = world.backend()
        index = backend.last()
        while not world.setup.copies and not world.shared_disk.is_durable(Path(backend.place(index))):
            index -= 1
        head = _entry(backend, index).head
        latest = head.latest
        if latest is None or latest.step < self.reported_step:
            raise Violation("durability", f"a power cut would leave the log at {latest}, before step {step}")
        shards, needed = Shards(world.run_dir), max((world.setup.copies or 1) - self.disks_lost, 1)
        holders = world.machines.values()
        bases = _entry(backend, head.latest_at).body.bases if world.setup.periods else ()
        files = list(self.savers_of(latest.step))
        if bases != (bases := tuple(base for base in bases if base.save != self.purged)):
            reserves = Shards(world.run_dir, world.shared_disk).find_reserves(world.open_log().checkpoint(), None)
            if len(reserves) < len(files):
                raise Violation("durability", f"step {latest.step} needs a base that is gone")
            files += reserves
        for path in (*(shards.path(latest, number) for number in files), *_paths(shards, bases)):
            if len({each.failure_domain for each in holders if each.disk.is_durable(path)}) < needed:
                raise Violation("durability", f"{path} is synced in fewer than {needed} domains")

    def left(self, machine: "Machine") -> None:
        """An agent has said that its disk is no longer needed, so every kept shard there has its copies elsewhere."""
        world, shards = self.world, Shards(self.world.run_dir)
        others = [other for other in world.machines.values() if other is not machine]
        for commit in world.open_log().commits:
            for path in filter(machine.disk.is_durable, _paths(shards, commit.parts)):
                domains = {other.failure_domain for other in others if other.disk.is_durable(path)}
                if len(domains) < world.setup.copies - self.disks_lost:
                    raise Violation("durability", f"{machine.name} has left, and {path} is in {len(domains)} domains")

    def finished(self, outcome: m.Outcome) -> None:
        """Checks the last commit by reading it as an export would."""
        world = self.world
        self.committed(outcome.committed_step, outcome.state_digest)
        checkpoint = world.open_log().checkpoint()
        shards = [Shards(world.run_dir, disk) for disk in world.disks]

        def sources(save: Save, rank: int) -> list:
            return [on.local_copy(save, rank) for on in shards]

        reader = Reader(checkpoint, sources)
        if reader.read_whole("state").tolist() != self.state_of(world.setup.last_step):
            raise Violation("same bits", "the last commit is not the undisturbed run's")
        for commit in world.open_log().commits if world.setup.periods else ():
            reader = Reader(world.open_log().checkpoint(commit.step), sources)
            try:
                slow = [reader.read_whole(leaf.name) for leaf in world.schema.leaves[1:]]
            except Damaged as error:
                raise Violation("durability", str(error)) from None
            for rank in range(world.setup.ranks):
                self.read_slow(rank, commit.step, [leaf[rank : rank + 1] for leaf in slow])

    # Every running worker aborts in time.

    def aborted(self, generation: int, rank: int) -> None:
        if generation not in self._aborted_at:
            self.expect_abort(generation, "the first abort", measured=False)
        self._aborted_at.setdefault(generation, {})[rank] = self.world.kernel.now

    def expect_abort(self, generation: int, cause: str, measured: bool = True) -> None:
        """Requires that all workers of a generation abort within 10 s from now."""
        self.world.operator.later(ABORT_WITHIN_S, self._check, generation, cause, self.world.kernel.now, measured)

    def _check(self, generation: int, cause: str, began_at: float, measured: bool) -> None:
        now, frozen = self.world.kernel.now, False
        for rank, worker in self._members.get(generation, {}).items():
            if worker.alive and worker.generation == generation:
                if not worker.pauses and now > worker.woke_at + WAKING_S:
                    raise Violation(
                        "abort", f"rank {rank} of generation {generation} runs {now - began_at:.2f} s after {cause}"
                    )
                frozen = True
            elif measured and worker.woke_at <= began_at:
                # One whose agent was paused joins late, and may hear only then that the generation is over.
                running_from = max(began_at, self._joined_at[generation, rank])
                took_s = self._aborted_at.get(generation, {}).get(rank, began_at) - running_from
                self.slowest_abort_s = max(self.slowest_abort_s, took_s)
        if frozen:
            self.world.operator.later(1.0, self._check, generation, cause, began_at, False)
