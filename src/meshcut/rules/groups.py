"""Collectives for rules whose intermediate blocks belong to no array of the program."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import jax

from meshcut.layout import Combiner, Layout, Parts, Transfer, Window, block_index, ways
from meshcut.rules.local import Local

_STAGE_MEMBERS = 4


@dataclass(frozen=True)
class Group:
    """The devices that differ from this one only along `parts`. Members are numbered as blocks are."""

    local: Local
    parts: Parts

    @property
    def size(self) -> int:
        return ways(self.parts)

    @property
    def member(self) -> jax.Array:
        return block_index(self.parts, self.local.device)

    def stages(self, most_members: int = _STAGE_MEMBERS) -> list["Group"]:
        """Small groups, neighbours first. Merging within each in turn merges everything, in the members' order."""
        stages: list[Parts] = []
        for part in reversed(self.parts):
            if stages and ways(stages[-1]) * part.size <= most_members:
                stages[-1] = (part, *stages[-1])
            else:
                stages.append((part,))
        return [Group(self.local, parts) for parts in stages]

    def all_reduce(self, block: jax.Array, combiner: Combiner) -> jax.Array:
        return self._move(block, (), Layout((), self.parts, combiner), Layout(()))

    def all_gather(self, block: jax.Array) -> jax.Array:
        """Every member's block, stacked."""
        return self._move(block[None], (self.size,), Layout((self.parts,)), Layout(((),)))

    def all_to_all(self, blocks: jax.Array) -> jax.Array:
        """Sends `blocks[i]` to member i, and stacks what arrives in the order of the senders."""
        by_sender, by_receiver = Layout((self.parts, ())), Layout(((), self.parts))
        return self._move(blocks[None], (self.size, self.size), by_sender, by_receiver)[:, 0]

    def receive(self, block: jax.Array, senders: Sequence[int]) -> jax.Array:
        """Member i gets the block of member `senders[i]`."""
        layout = Layout((self.parts,))
        return self._move(block[None], (self.size,), layout, layout, Window(tuple(senders), 1))[0]

    def _move(
        self, block: jax.Array, shape: tuple[int, ...], source: Layout, target: Layout, window: Window | None = None
    ) -> jax.Array:
        """The layouts cover the leading dimensions. One more goes in front, to keep different groups' data apart."""
        if not self.parts:
            return block
        others = tuple(sorted(set(everyone(self.local).parts) - set(self.parts), reverse=True))
        rest = block.shape[len(shape) :]
        source, target = (
            Layout((others, *end.dims, *[()] * len(rest)), end.partial, end.combiner) for end in (source, target)
        )
        windows = (None, window, *[None] * len(rest)) if window else ()
        return self.local.transfer(Transfer((ways(others), *shape, *rest), source, target, windows), block[None])[0]


def everyone(local: Local) -> Group:
    """All the devices whose blocks may differ in this operation."""
    return Group(local, tuple(part for parts in local.strategy for part in parts))


def blocks_sent_in_stages(members: int) -> float:
    """By each member, when it all-gathers a block in each of `Group.stages`."""
    return (_STAGE_MEMBERS - 1) * math.log(members, _STAGE_MEMBERS)
