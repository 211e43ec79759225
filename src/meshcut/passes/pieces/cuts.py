"""Says which elements of an array belong to each trip of a loop, and takes arrays apart and together accordingly.

Pieces are interleaved, not contiguous. This is a dimension of 12 in 2 trips, on a mesh that splits it in 3:

    device      0 0 0 0 1 1 1 1 2 2 2 2
    trip        0 1 0 1 0 1 0 1 0 1 0 1

Every device has an equal part of every piece, and that part is its block of the piece. So taking a piece sends nothing,
even along a dimension that the mesh splits. With contiguous pieces, each would lie on only some of the devices.
"""

import math
from dataclasses import dataclass
from typing import Any

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.ir import ArrayType
from meshcut.sharding import ceil_div

Shape = tuple[int, ...]


@dataclass(frozen=True)
class Cut:
    """Deals the positions of one dimension to the trips in turn, `run` positions at a time.

    If the trips do not divide the dimension, `run` is 1, and the last position of some pieces is padding.
    """

    dim: int
    trips: int
    run: int = 1

    def is_even(self, shape: Shape) -> bool:
        """Returns whether the pieces of such an array need no padding."""
        return shape[self.dim] % (self.trips * self.run) == 0

    def shifted(self, added_dims: int) -> "Cut":
        """Returns the same cut for an array with this many more leading dimensions, such as a stack."""
        return Cut(self.dim + added_dims, self.trips, self.run)

    def piece_type(self, whole: ArrayType) -> ArrayType:
        """Returns the type of every trip's piece, padding included."""
        return ArrayType(self._with_dims(whole.shape, ceil_div(whole.shape[self.dim], self.trips)), whole.dtype)

    def positions(self, in_piece: jax.Array, trip: Any) -> jax.Array:
        """Converts positions in a trip's piece to positions in the whole dimension."""
        if self.run == 1:
            return in_piece * self.trips + trip
        within_run = lax.rem(in_piece, jnp.int32(self.run))
        return (in_piece - within_run) * self.trips + trip * self.run + within_run

    def reshaped(self, old: Shape, new: Shape) -> "Cut | None":
        """Returns the cut that gives each trip the same elements after a reshape, or None if there is none.

        The rows of [8, 5] that a trip gets one at a time are the runs of 5 that it gets of [40].
        """
        elements = self.run * math.prod(old[self.dim + 1 :])
        for dim, size in enumerate(new):
            run, rest = divmod(elements, math.prod(new[dim + 1 :]))
            if run and not rest:
                cut = Cut(dim, self.trips, run)
                if cut.is_even(new) if self.is_even(old) else (run, size) == (1, old[self.dim]):
                    return cut
        return None

    def take(self, whole: jax.Array, trip: jax.Array) -> jax.Array:
        """Returns one trip's piece."""
        piece = lax.dynamic_slice_in_dim(self._dealt(whole), trip, 1, self.dim + 1, allow_negative_indices=False)
        return lax.reshape(piece, self.piece_type(ArrayType(whole.shape, whole.dtype)).shape)

    def stack(self, whole: jax.Array) -> jax.Array:
        """Returns a stack of all the trips' pieces."""
        stacked = self.piece_type(ArrayType(whole.shape, whole.dtype)).stacked(self.trips)
        return lax.reshape(jnp.moveaxis(self._dealt(whole), self.dim + 1, 0), stacked.shape)

    def join(self, stack: jax.Array, size: int) -> jax.Array:
        """Returns the whole array, whose dimension has this size, from a stack of all the trips' pieces."""
        piece_shape = stack.shape[1:]
        length = piece_shape[self.dim]
        runs = lax.reshape(stack, (self.trips, *self._with_dims(piece_shape, length // self.run, self.run)))
        dealt = lax.transpose(runs, (*range(1, self.dim + 2), 0, *range(self.dim + 2, runs.ndim)))
        padded = lax.reshape(dealt, self._with_dims(piece_shape, length * self.trips))
        return padded if length * self.trips == size else lax.slice_in_dim(padded, 0, size, axis=self.dim)

    def _dealt(self, whole: jax.Array) -> jax.Array:
        """Pads the cut dimension, and reshapes it to [runs, trips, run]."""
        if padding := -whole.shape[self.dim] % self.trips:
            whole = lax.concatenate([whole, _padding(whole, self.dim, padding)], self.dim)
        runs = whole.shape[self.dim] // (self.trips * self.run)
        return lax.reshape(whole, self._with_dims(whole.shape, runs, self.trips, self.run))

    def _with_dims(self, shape: Shape, *sizes: int) -> Shape:
        return (*shape[: self.dim], *sizes, *shape[self.dim + 1 :])


def _padding(whole: jax.Array, dim: int, size: int) -> jax.Array:
    """Padding may hold anything. This repeats real elements, because not every dtype has a zero."""
    return lax.slice_in_dim(whole, 0, size, axis=dim)
