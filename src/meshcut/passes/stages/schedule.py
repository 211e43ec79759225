"""Says which layer and which microbatch each stage works on in each tick.

It is a circular schedule, also called interleaved: each stage has several separate runs of layers, so a microbatch goes
round the stages in several *laps*. The microbatches follow in groups of one for each stage. This is 8 layers
on 2 stages in 2 laps, with microbatches a to d. Each slot is a microbatch and the layers that are applied to it:

    tick      0    1    2    3    4    5    6    7    8
    stage 0   a01  b01  a45  b45  c01  d01  c45  d45  -
    stage 1   -    a23  b23  a67  b67  c23  d23  c67  d67

More laps make the idle slots shorter, but add hops from stage to stage. A reversed scan runs the same table from right
to left, so each stage finds the activations that it saved in the same tick of the forward pass.
"""

from dataclasses import dataclass

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.sharding import ceil_div


@dataclass(frozen=True)
class Schedule:
    """The schedule of one scan. Its tables have a row for each tick, and a last dimension of stages."""

    layers: int
    stages: int
    laps: int
    microbatches: int
    """A multiple of `stages`, if there are several laps."""

    @property
    def depth(self) -> int:
        """The number of layers in one slot. If the slots have room for more than there are, the last ones skip."""
        return ceil_div(self.layers, self.stages * self.laps)

    @property
    def rows(self) -> int:
        """The number of layers whose weights one stage has room for."""
        return self.laps * self.depth

    @property
    def busy_ticks(self) -> int:
        """The number of ticks in which any one stage has work."""
        return self.laps * self.microbatches

    @property
    def ticks(self) -> int:
        return self.busy_ticks + self.stages - 1

    @property
    def idle_fraction(self) -> float:
        """The part of the stages' time that goes to idle slots and skipped layers."""
        return 1 - self.layers * self.microbatches / (self.ticks * self.depth * self.stages)

    @property
    def microbatch(self) -> np.ndarray:
        """The microbatch in each slot."""
        group, in_group = np.divmod(self._done, self._group_size * self.laps)
        return group * self._group_size + in_group % self._group_size

    @property
    def row(self) -> np.ndarray:
        """For each tick, and each layer of a slot, the row of its weights among the stage's own."""
        return self._lap[:, None] * self.depth + np.arange(self.depth, dtype=np.int32)[:, None]

    @property
    def saved_row(self) -> np.ndarray:
        """For each tick, and each layer of a slot, the row of its activations among those that the stage saves.

        Idle slots all use one spare row at the end.
        """
        rows = self._done[:, None] * self.depth + np.arange(self.depth, dtype=np.int32)[:, None]
        return np.where(self.is_busy[:, None], rows, np.int32(self.busy_ticks * self.depth))

    @property
    def is_busy(self) -> np.ndarray:
        """Whether each slot has a microbatch."""
        return self._done == self._since_start

    @property
    def is_real(self) -> np.ndarray:
        """For each tick, and each layer of a slot, whether the stage has a microbatch and the layer exists."""
        first_layer = (self._lap * self.stages + np.arange(self.stages)) * self.depth
        return self.is_busy[:, None] & (first_layer[:, None] + np.arange(self.depth)[:, None] < self.layers)

    @property
    def is_ring(self) -> bool:
        """Whether the last stage hands microbatches back to the first.

        A ring keeps all stages in step, so every tick waits for its hop and for the slowest stage. In an open chain a
        stage can run ahead of the next one, and its hops travel while both compute.
        """
        return self.laps > 1

    def stage_at(self, is_last: bool) -> int:
        """Returns the stage that has the first layer, or the last."""
        return self.stages - 1 if is_last else 0

    def at_end(self, is_last: bool) -> np.ndarray:
        """Returns whether each slot has its microbatch at the first layer, or at the last."""
        is_in_lap = self._lap == (self.laps - 1 if is_last else 0)
        return self.is_busy & is_in_lap & (np.arange(self.stages) == self.stage_at(is_last))

    def by_stage(self, stack: jax.Array) -> jax.Array:
        """Rearranges [layers, ...] as [stages, rows, ...]."""
        if padding := self.stages * self.rows - self.layers:
            stack = lax.concatenate([stack, stack[:padding]], 0)
        dealt = lax.reshape(stack, (self.laps, self.stages, self.depth, *stack.shape[1:]))
        return lax.reshape(jnp.swapaxes(dealt, 0, 1), (self.stages, self.rows, *stack.shape[1:]))

    def by_layer(self, staged: jax.Array) -> jax.Array:
        """Rearranges [stages, rows, ...] as [layers, ...]."""
        dealt = lax.reshape(staged, (self.stages, self.laps, self.depth, *staged.shape[2:]))
        return lax.reshape(jnp.swapaxes(dealt, 0, 1), (self.stages * self.rows, *staged.shape[2:]))[: self.layers]

    def by_row(self, busy: jax.Array) -> jax.Array:
        """Rearranges [stages, busy ticks, depth, ...] as [stages, rows, microbatches, ...]."""
        groups, rest = self.microbatches // self._group_size, busy.shape[3:]
        dealt = lax.reshape(busy, (self.stages, groups, self.laps, self._group_size, self.depth, *rest))
        ordered = lax.transpose(dealt, (0, 2, 4, 1, 3, *range(5, dealt.ndim)))
        return lax.reshape(ordered, (self.stages, self.rows, self.microbatches, *rest))

    @property
    def _group_size(self) -> int:
        return self.stages if self.laps > 1 else self.microbatches

    @property
    def _since_start(self) -> np.ndarray:
        return np.subtract.outer(np.arange(self.ticks), np.arange(self.stages), dtype=np.int32)

    @property
    def _done(self) -> np.ndarray:
        """The number of slots that the stage has worked on before. An idle slot copies its nearest busy one."""
        return np.clip(self._since_start, 0, self.busy_ticks - 1)

    @property
    def _lap(self) -> np.ndarray:
        return self._done // self._group_size % self.laps
