"""Gives a worker the state with which a generation starts: a slot, a commit, or the result of `init`."""

import contextlib
from collections.abc import Iterator
from functools import partial

import numpy as np

from meshcut import commits
from meshcut.backends.executable import SAVED_PREFIX, Leaf
from meshcut.backends.interface import Block, Device
from meshcut.commits.disk import Disk
from meshcut.commits.shards.all_holders import LEAST_SHARD_BYTES
from meshcut.rpc import Secret
from meshcut.runtime.config import Program
from meshcut.runtime.protocol.messages import Slot
from meshcut.runtime.worker.agent_link import AgentLink
from meshcut.runtime.worker.snapshot import Snapshot
from meshcut.system import transfers
from meshcut.weights.loading import read_block, reopen_weights


class StateLoader:
    """Puts one rank's blocks on its device. It reads through the snapshot's buffer, so that the memory bound holds."""

    def __init__(
        self,
        agent_link: AgentLink,
        device: Device,
        program: Program,
        schema: commits.Schema,
        snapshot: Snapshot,
        shards: commits.Shards,
        disk: Disk,
        secret: Secret,
    ) -> None:
        self._agent_link, self._device, self._program, self._schema = agent_link, device, program, schema
        self._snapshot, self._shards, self._disk, self._secret = snapshot, shards, disk, secret
        self._state: list[Block] = []
        """The blocks so far. In a local variable, an error's traceback could keep them into the next generation."""

    def load(self, generation: int, rank: int, latest: commits.Checkpoint | None) -> list[Block]:
        """Returns the blocks of the run's latest commit, or those that the run begins with if it has none."""
        try:
            if latest:
                self._restore(generation, rank, latest)
            elif parent := self._program.parent:
                shards = commits.storage_of(parent.run_dir).shards(self._disk)
                self._adopt(generation, rank, parent.checkpoint, shards)
            else:
                self._initialise(generation, rank)
            return self._state
        finally:
            self._state = []

    def rescue(self, save: commits.Save, rank: int, slot: Slot) -> list[Block]:
        """Returns the blocks of a kept step, which is to be committed as `save`, or raises SlotLost."""
        with self._reading(save.generation):
            self._snapshot.rescue(rank, save, slot)
        return [self._device.put(block) for block in self._snapshot.blocks]

    def _initialise(self, generation: int, rank: int) -> None:
        """Runs the job's `init`, replaces the leaves that have weights, and computes again what follows from those."""
        device, bundle = self._device, self._program.bundle
        (key,) = bundle.functions["init"].inputs
        key_data = np.frombuffer(self._program.seed_key, key.dtype).reshape(key.shape)
        self._state = device.call("init", [device.put(key_data)])
        if self._program.weights is None:
            return
        derive = bundle.functions.get("derive")
        with self._reading(generation), reopen_weights(self._program.weights, self._disk) as arrays:

            def read(leaf: Leaf, out: np.ndarray) -> None:
                out.fill(0)  # This is for the padding.
                read_block(arrays[leaf.name], leaf, rank, out)

            self._snapshot.forget()
            for index, (leaf, block) in enumerate(zip(bundle.state, self._snapshot.blocks, strict=True)):
                if leaf.name in arrays:
                    read(leaf, block)
                    self._state[index] = None  # The old block is freed first, so that the memory bound holds.
                    self._state[index] = device.put(block)
            others = derive.inputs[len(bundle.state) + 1 :] if derive else ()
            reads = [device.fill(each.block_shape, np.dtype(each.dtype), partial(read, each)) for each in others]
        if derive:
            self._state = device.call("derive", [*self._state, device.put(key_data), *reads])

    def _restore(self, generation: int, rank: int, latest: commits.Checkpoint) -> None:
        if not self._schema.by_name.keys() <= _restored_leaves(latest):
            return self._adopt(generation, rank, latest, self._shards)
        if not self._snapshot.holds_intact(rank, latest.commit.save):
            with self._reading(generation):
                self._snapshot.read(rank, latest, self._secret)
            if self._is_worth_storing(rank, latest):
                self._snapshot.put_restored(generation, rank, latest, self._agent_link.wake)
        self._state = [self._device.put(block) for block in self._snapshot.blocks]

    def _is_worth_storing(self, rank: int, latest: commits.Checkpoint) -> bool:
        """Returns whether the snapshot holds all of a large shard that belongs on this machine's own disk."""
        if not latest.current or latest.schema != self._schema or latest.commit.bases:
            return False
        is_holder = bool(latest.current.machines[latest.current.position_of(rank)].domain)
        return is_holder and sum(leaf.block_bytes for leaf in self._schema.leaves) >= LEAST_SHARD_BYTES

    def _adopt(self, generation: int, rank: int, saved: commits.Checkpoint, shards: commits.Shards) -> None:
        """Takes by name the leaves that a commit has, even another run's, and the rest from `init`."""
        schema, blocks = self._schema, self._snapshot.blocks
        names = _restored_leaves(saved)
        kept = {index: leaf for index, leaf in enumerate(schema.leaves) if leaf.name in names}
        self._state = [None] * len(blocks)
        if len(kept) < len(blocks):
            self._initialise(generation, rank)
        with self._reading(generation):
            self._snapshot.forget()
            wanted = commits.Schema.of(schema.mesh, kept.values())
            shards.restore(saved, wanted, rank, [blocks[index] for index in kept], self._secret)
        for index in kept:
            self._state[index] = None  # The old block is freed first, so that the memory bound holds.
            self._state[index] = self._device.put(blocks[index])

    @contextlib.contextmanager
    def _reading(self, generation: int) -> Iterator[None]:
        """Waits until the snapshot is free to be read into, and lets the read be slow, and be left at an abort."""
        self._agent_link.wait(lambda: None if self._snapshot.in_use else True, generation)
        with self._agent_link.blocking_io(), transfers.watched(lambda: self._agent_link.lease.holds(generation)):
            yield


def _restored_leaves(saved: commits.Checkpoint) -> set[str]:
    """No step reads the values that a replay saves, and their shapes may have changed with the batch's."""
    return {name for name in saved.schema.by_name if not name.startswith(SAVED_PREFIX)}
