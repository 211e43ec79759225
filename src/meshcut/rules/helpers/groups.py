"""Collectives for rules whose intermediate blocks belong to no array of the program."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import jax

from meshcut.rules.context import ShardContext
from meshcut.sharding import ReduceOp, Sharding, SubAxes, Transfer, Window, block_index, num_shards

_STAGE_MEMBERS = 4


@dataclass(frozen=True)
class Group:
    """The devices that differ from this one only along `sub_axes`. Members are numbered as blocks are."""

    local: ShardContext
    sub_axes: SubAxes

    @property
    def size(self) -> int:
        return num_shards(self.sub_axes)

    @property
    def member(self) -> jax.Array:
        return block_index(self.sub_axes, self.local.device)

    def stages(self, most_members: int = _STAGE_MEMBERS) -> list["Group"]:
        """Small groups, neighbours first. Merging within each in turn merges everything, in the members' order."""
        stages: list[SubAxes] = []
        for sub_axis in reversed(self.sub_axes):
            if stages and num_shards(stages[-1]) * sub_axis.size <= most_members:
                stages[-1] = (sub_axis, *stages[-1])
            else:
                stages.append((sub_axis,))
        return [Group(self.local, sub_axes) for sub_axes in stages]

    def all_reduce(self, block: jax.Array, reduce_op: ReduceOp) -> jax.Array:
        return self._move(block, (), Sharding((), self.sub_axes, reduce_op), Sharding(()))

    def all_gather(self, block: jax.Array) -> jax.Array:
        """Every member's block, stacked."""
        return self._move(block[None], (self.size,), Sharding((self.sub_axes,)), Sharding(((),)))

    def all_to_all(self, blocks: jax.Array) -> jax.Array:
        """Sends `blocks[i]` to member i, and stacks what arrives in the order of the senders."""
        by_sender, by_receiver = Sharding((self.sub_axes, ())), Sharding(((), self.sub_axes))
        return self._move(blocks[None], (self.size, self.size), by_sender, by_receiver)[:, 0]

    def receive(self, block: jax.Array, senders: Sequence[int]) -> jax.Array:
        """Member i gets the block of member `senders[i]`."""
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
        """The shardings cover the leading dimensions. One more goes in front, to keep different groups' data apart."""
        if not self.sub_axes:
            return block
        others = tuple(sorted(set(everyone(self.local).sub_axes) - set(self.sub_axes), reverse=True))
        rest = block.shape[len(shape) :]
        source, destination = (
            Sharding((others, *end.dims, *[()] * len(rest)), end.partial, end.reduce_op)
            for end in (source, destination)
        )
        windows = (None, window, *[None] * len(rest)) if window else ()
        return self.local.transfer(
            Transfer((num_shards(others), *shape, *rest), source, destination, windows), block[None]
        )[0]


def everyone(local: ShardContext) -> Group:
    """All the devices whose blocks may differ in this operation."""
    return Group(local, tuple(sub_axis for sub_axes in local.strategy for sub_axis in sub_axes))


def blocks_sent_in_stages(members: int) -> float:
    """By each member, when it all-gathers a block in each of `Group.stages`."""
    return (_STAGE_MEMBERS - 1) * math.log(members, _STAGE_MEMBERS)
