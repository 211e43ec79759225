"""Provides collectives with which a rule's `lower` can exchange intermediate values, such as candidates for a top-k.

Each collective is expressed as a `Transfer` between two shardings, so that it is counted, verified and run like any
resharding.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import jax
import jax.numpy as jnp

from meshcut.rules.context import ShardContext
from meshcut.sharding import ReduceOp, Sharding, SubAxes, Transfer, Window, block_index, num_shards

_STAGE_MEMBERS = 4
"""The most devices in one stage of a merge. An all-gather among four needs room for only four blocks."""


@dataclass(frozen=True)
class DeviceGroup:
    """This device and those that differ from it only along `sub_axes`, like a replica group in XLA.

    Members are numbered in the same order as the blocks of a dimension that is split by these sub-axes.
    """

    context: ShardContext
    sub_axes: SubAxes

    @property
    def size(self) -> int:
        """The number of members."""
        return num_shards(self.sub_axes)

    @property
    def member(self) -> jax.Array:
        """This device's number within the group, traced."""
        return block_index(self.sub_axes, self.context.device) if self.sub_axes else jnp.int32(0)

    def stages(self, most_members: int = _STAGE_MEMBERS) -> list["DeviceGroup"]:
        """Returns smaller groups such that merging within each in turn merges all the members, in order.

        A group of 16 has two stages. Device 6 first merges with 4, 5 and 7, and then with 2, 10 and 14, each of which
        by then stands for a run of four. A stage exceeds `most_members` only if one sub-axis does.
        """
        stages: list[SubAxes] = []
        for sub_axis in reversed(self.sub_axes):
            if stages and num_shards(stages[-1]) * sub_axis.size <= most_members:
                stages[-1] = (sub_axis, *stages[-1])
            else:
                stages.append((sub_axis,))
        return [DeviceGroup(self.context, sub_axes) for sub_axes in stages]

    def all_reduce(self, block: jax.Array, reduce_op: ReduceOp) -> jax.Array:
        """Combines all members' blocks, and gives each member the result."""
        return self._move(block, (), Sharding((), self.sub_axes, reduce_op), Sharding(()))

    def all_gather(self, block: jax.Array) -> jax.Array:
        """Returns every member's block, stacked along a new first dimension."""
        return self._move(block[None], (self.size,), Sharding((self.sub_axes,)), Sharding(((),)))

    def all_to_all(self, blocks: jax.Array) -> jax.Array:
        """Sends `blocks[i]` to member i, and returns what arrives, stacked in the order of the senders."""
        by_sender, by_receiver = Sharding((self.sub_axes, ())), Sharding(((), self.sub_axes))
        return self._move(blocks[None], (self.size, self.size), by_sender, by_receiver)[:, 0]

    def receive(self, block: jax.Array, senders: Sequence[int]) -> jax.Array:
        """Gives member i the block of member `senders[i]`, like a collective permute."""
        sharding = Sharding((self.sub_axes,))
        return self._move(block[None], (self.size,), sharding, sharding, Window(tuple(senders), 1))[0]

    def _move(
        self,
        block: jax.Array,
        shape: tuple[int, ...],
        source: Sharding,
        destination: Sharding,
        window: Window | None = None,
    ) -> jax.Array:
        """Runs a transfer whose `shape` and shardings describe only the leading dimensions, which index members.

        One more dimension goes in front, split over all the other devices. Without it the transfer would take different
        groups for replicas of each other, and might fetch from the wrong one.
        """
        if not self.sub_axes:
            return block
        others = tuple(sorted(set(all_devices(self.context).sub_axes) - set(self.sub_axes), reverse=True))
        rest = block.shape[len(shape) :]
        source, destination = (
            Sharding((others, *end.dims, *[()] * len(rest)), end.partial, end.reduce_op)
            for end in (source, destination)
        )
        windows = (None, window, *[None] * len(rest)) if window else ()
        transfer = Transfer((num_shards(others), *shape, *rest), source, destination, windows)
        return self.context.transfer(transfer, block[None])[0]


def all_devices(context: ShardContext) -> DeviceGroup:
    """Returns the group of all the devices whose blocks may differ in this operation."""
    return DeviceGroup(context, tuple(sub_axis for sub_axes in context.strategy for sub_axis in sub_axes))


def blocks_sent_in_stages(members: int) -> float:
    """Returns about how many blocks each member sends, if it all-gathers one block in each of `DeviceGroup.stages`."""
    return (_STAGE_MEMBERS - 1) * math.log(members, _STAGE_MEMBERS)
