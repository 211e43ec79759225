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
    def all_ticks(self) -> int:
        return self.busy_ticks + self.stages - 1

    @property
    def ticks(self) -> int:
        """The length of the scan over ticks."""
        return self.all_ticks

    @property
    def in_a_wave(self) -> int:
        """The number of microbatches that enter the first stage together."""
        return self.microbatches

    @property
    def idle_fraction(self) -> float:
        """The part of the stages' time that goes to idle slots and skipped layers."""
        return 1 - self.layers * self.microbatches / (self.all_ticks * self.depth * self.stages)

    @property
    def microbatch(self) -> np.ndarray:
        """The microbatch in each slot."""
        group, in_group = np.divmod(self._done, self._group_size * self.laps)
        return group * self._group_size + in_group % self._group_size

    @property
    def row(self) -> np.ndarray:
        """For each tick, and each layer of a slot, the row of its weights among the stage's own."""
        return self._lap[:, None] * self.depth + np.arange(self.depth, dtype=np.int32)[:, None]

    def saved_row(self, is_passing: bool) -> np.ndarray:
        """For each tick, and each layer of a slot, the row of its activations among those that the stage saves.

        Idle slots all use one spare row at the end. An activation `is_passing` if only the backward pipeline reads it.
        """
        places = self._reused_places if is_passing else self._done
        rows = places[:, None] * self.depth + np.arange(self.depth, dtype=np.int32)[:, None]
        return np.where(self.is_busy[:, None], rows, np.int32((places.max() + 1) * self.depth))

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
    def _reused_places(self) -> np.ndarray:
        return self._done

    @property
    def _lap(self) -> np.ndarray:
        return self._done // self._group_size % self.laps


@dataclass(frozen=True)
class WaveSchedule(Schedule):
    """The same slots, cut into waves (waves.py). The tables have the rows of one wave after another.

    A wave's forward ticks end as its last microbatch leaves the last stage. So the first wave has the ticks that fill
    the pipeline too, and in the others as many are not *due*. The backward ticks are the mirror image.
    """

    waves: int
    is_backward: bool
    is_reversed: bool
    """Whether the scan takes a wave's rows from last to first."""

    @property
    def ticks(self) -> int:
        return self._slots + self.stages - 1

    @property
    def in_a_wave(self) -> int:
        return self.microbatches // self.waves

    @property
    def microbatch(self) -> np.ndarray:
        """The microbatch in each slot. Tiles are interleaved, so a wave has every `waves`-th."""
        wave, in_wave = np.divmod(super().microbatch, self.in_a_wave)
        return in_wave * self.waves + wave

    @property
    def queue_row(self) -> np.ndarray:
        """The row of each slot's microbatch, in a queue that holds two waves."""
        first = np.arange(self.waves, dtype=np.int32).repeat(self.ticks) - self.is_backward
        return (super().microbatch - first[:, None] * self.in_a_wave).clip(0, 2 * self.in_a_wave - 1)

    @property
    def is_due(self) -> np.ndarray:
        """For each wave, whether each of its ticks is made. Those that are not come last in the scan's order."""
        return self._tick >= 0

    @property
    def is_ring(self) -> bool:
        """The stages are in step after every wave, and a hop could not stay in flight across the loss."""
        return True

    def by_row(self, busy: jax.Array) -> jax.Array:
        in_turn = super().by_row(busy)
        by_wave = lax.reshape(in_turn, (self.stages, self.rows, self.waves, self.in_a_wave, *in_turn.shape[3:]))
        return lax.reshape(jnp.swapaxes(by_wave, 2, 3), in_turn.shape)

    @property
    def _slots(self) -> int:
        """The number of slots that a stage has in one wave."""
        return self.busy_ticks // self.waves

    @property
    def _tick(self) -> np.ndarray:
        """For each wave, the number that each tick has in an uncut schedule, or -1 if it is not due."""
        slots, lag = self._slots, self.stages - 1
        ends = slots * np.arange(1, self.waves + 1) + (0 if self.is_backward else lag)
        ends[-1] = self.all_ticks
        in_turn = np.append(0, ends[:-1])[:, None] + np.arange(self.ticks)
        ticks = np.where(in_turn < ends[:, None], self.all_ticks - 1 - in_turn if self.is_reversed else in_turn, -1)
        return ticks[:, ::-1] if self.is_reversed else ticks

    @property
    def _since_start(self) -> np.ndarray:
        since = np.subtract.outer(self._tick.ravel(), np.arange(self.stages), dtype=np.int32)
        wave, slot = np.divmod(since, self._slots)  # Even a reversed scan takes the waves from first to last.
        return (self.waves - 1 - wave) * self._slots + slot if self.is_reversed else since

    @property
    def _reused_places(self) -> np.ndarray:
        """Most slots have the same place in every wave. But a stage may be ahead going forward, and behind going
        backward, so the slots that fill the pipeline have three places each.
        """
        (wave, slot), lag = np.divmod(self._done, self._slots), self.stages - 1
        in_turn = slot if self.is_reversed == self.is_backward else self._slots - 1 - slot
        return np.where((in_turn < lag) & (wave % 3 > 0), self._slots + (wave % 3 - 1) * lag + in_turn, slot)
