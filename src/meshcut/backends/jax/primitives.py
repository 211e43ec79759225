"""The JAX collectives that move data between devices, with and without checksums.

Gloo and NCCL trust the network, whose checksums are too weak for weeks of traffic, and XLA gives no access to their
bytes. So the program checks its own messages: each device adds the checksum of what it sends to a *balance*, and
subtracts that of what it receives. The balances of the whole mesh sum to zero unless something was damaged. So the
messages themselves stay as they are, and one small collective checks any number of them.

A float sum cannot be checked on its way, so checked sums are made from these collectives and local additions.
"""

import functools
import math
import operator
from collections.abc import Callable, Sequence
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.backends.jax import axes
from meshcut.ir.graph import is_narrow_float
from meshcut.sharding import Mesh, SubAxes, num_shards

Pairs = Sequence[tuple[int, int]]
"""The sender and the receiver of each message, as ranks."""
Collective = Callable[[jax.Array], jax.Array]

_PRIME_1, _PRIME_2, _PRIME_3 = 0x9E3779B1, np.uint32(0x85EBCA77), np.uint32(0xC2B2AE3D)
"""Constants of the 32-bit xxHash."""
MOST_UNROLLED_TERMS = 8
"""Up to this many terms, as from the devices of a machine, are added one by one. More would be slow to compile."""
SHORTEST_ROW, LONGEST_ROW = 32, 4096
"""The words in one row of a checksum. Each row's sum is stored, and a GPU gives each row one block of threads."""
LARGE_MESSAGE_BYTES = 32 << 20
"""On an accelerator, an exchange of this size has its checksums taken before its result is used."""


class Primitives:
    """Moves blocks between the devices of a mesh, and trusts the links."""

    is_checked = False

    def __init__(
        self,
        mesh: Mesh,
        platform_name: str = "cpu",
        run: Callable[..., jax.Array] = operator.call,
        note: Callable[[jax.Array, jax.Array], None] | None = None,
    ) -> None:
        """`run` takes each collective that may wait and its operand, and returns the result.

        If there are checksums, `note` is then given those of the operand and the result.
        """
        self._run, self._note = run, note
        self.mesh, self._is_on_cpu = mesh, platform_name == "cpu"
        self.balance: Any = np.uint32(0)
        """The checksums of all that this device has sent, less those of all that it has received."""

    def all_gather(self, block: jax.Array, sub_axes: SubAxes) -> jax.Array:
        """Returns the blocks of the whole group as a stack."""
        return self._unwidened(lambda bits: lax.all_gather(bits, axes.names(sub_axes)), block)

    def all_to_all(self, pieces: jax.Array, sub_axes: SubAxes) -> jax.Array:
        """Sends piece i of a stack to device i of the group, and returns the stack of pieces that arrive."""
        return self._unwidened(lambda bits: lax.all_to_all(bits, axes.names(sub_axes), 0, 0), pieces)

    def permute(self, block: jax.Array, pairs: Pairs) -> jax.Array:
        """Returns the block that is sent to this device, or zeros if there is none."""
        return self._unwidened(lambda bits: lax.ppermute(bits, axes.all_names(self.mesh), pairs), block)

    def carry(self, move: Collective, block: jax.Array, piece: Sequence[int], copies: int = 1) -> jax.Array:
        """Runs any other collective, which cuts a block into pieces of this shape and delivers `copies` of each."""
        return move(block)

    def add(self, terms: jax.Array) -> jax.Array:
        """Sums a stack that has arrived. The terms of a sum of floats are at least float32 already."""
        return _add_rows(terms)

    def materialize(self, block: jax.Array) -> jax.Array:
        """Makes XLA store a block, so that all its users see the same bits.

        Otherwise XLA may fuse the block's computation into each user, and round it differently in each. Its compiler
        for CPUs drops barriers before it fuses, but does not fuse through a collective, even one that sends nothing.
        """
        if not self._is_on_cpu:
            return lax.optimization_barrier(block)
        stay = [(device, device) for device in range(self.mesh.size)]
        # Even this collective is one of Gloo's, so it is reported as a wait.
        return self._run(lambda block: Primitives.permute(self, block, stay), block)

    def _unwidened(self, move: Collective, block: jax.Array) -> jax.Array:
        return move(block) if self._moves_as_it_is(block) else as_bits(move, block)

    def _moves_as_it_is(self, block: jax.Array) -> bool:
        """Returns whether the platform's collectives are sure to deliver a block's bits without converting them."""
        return not self._is_on_cpu and block.dtype.itemsize > 1


class CheckedPrimitives(Primitives):
    """Moves the same blocks, and keeps the `balance` of their checksums."""

    is_checked = True

    def all_gather(self, block: jax.Array, sub_axes: SubAxes) -> jax.Array:
        gather = super().all_gather
        return self.carry(lambda sent: gather(sent, sub_axes), block, block.shape, num_shards(sub_axes))

    def all_to_all(self, pieces: jax.Array, sub_axes: SubAxes) -> jax.Array:
        exchange = super().all_to_all
        return self.carry(lambda sent: exchange(sent, sub_axes), pieces, pieces.shape[1:])

    def permute(self, block: jax.Array, pairs: Pairs) -> jax.Array:
        send, rank = super().permute, lax.axis_index(axes.all_names(self.mesh))
        takes_part = np.zeros((self.mesh.size, 2), np.uint32)
        takes_part[np.reshape(pairs, (-1, 2)).astype(int), [0, 1]] = 1
        sends, receives = jnp.asarray(takes_part)[rank]
        return self._summed(lambda sent: send(sent, pairs), block, block.shape, sends, receives)

    def carry(self, move: Collective, block: jax.Array, piece: Sequence[int], copies: int = 1) -> jax.Array:
        return self._summed(move, block, piece, np.uint32(copies), np.uint32(1))

    def add(self, terms: jax.Array) -> jax.Array:
        """The sum is stored, so that XLA makes it in the kernel that takes the checksum, and reads the terms once."""
        return lax.optimization_barrier(_add_rows(terms))

    def _summed(self, move: Collective, block: jax.Array, piece: Sequence[int], sends: Any, receives: Any) -> jax.Array:
        """Moves a block, and counts its checksum `sends` times and that of the result `receives` times."""
        as_it_is = self._moves_as_it_is(block)
        sent = self.materialize(block if as_it_is else _to_unsigned(block))
        received = self._run(move, sent)
        given_sum = _checksum(sent, piece)
        credit, received_sum = sends * given_sum, _checksum(received, piece)
        if not self._is_on_cpu and _is_large_exchange(sent, received):
            # XLA would take the checksums last, several layers' at once, and hold every message until then.
            received, credit, received_sum = lax.optimization_barrier((received, credit, received_sum))
        self.balance += credit - receives * received_sum
        if self._note:
            self._note(jnp.where(sends != 0, given_sum, 0), received_sum)
        return received if as_it_is else _from_unsigned(received, block.dtype)


def _is_large_exchange(sent: jax.Array, received: jax.Array) -> bool:
    """Returns whether a message is worth freeing early. A gather sends little, and a scatter is checked as it adds."""
    is_large = sent.size * sent.dtype.itemsize >= LARGE_MESSAGE_BYTES
    return is_large and sent.size == received.size and not _is_stack(received)


def _is_stack(words: jax.Array) -> bool:
    return words.ndim == 3 and words.shape[1] == 1


def as_bits(move: Collective, block: jax.Array) -> jax.Array:
    """Moves narrow floats as integers. XLA's CPU backend would widen them, and send twice the bytes."""
    if not is_narrow_float(block.dtype):
        return move(block)
    return move(block.view(f"uint{8 * block.dtype.itemsize}")).view(block.dtype)


def _checksum(pieces: jax.Array, piece: Sequence[int]) -> jax.Array:
    """Returns the sum of the 32-bit checksums of all the pieces in an array, however they are stacked or tiled.

    Each word is mixed with its position in its piece by xxHash's final avalanche, and the words are summed. xxHash
    itself is sequential, whereas XLA can vectorize this. The mixing is one-to-one, so one damaged word always shows.
    """
    if jnp.issubdtype(pieces.dtype, jnp.complexfloating):
        return _checksum(pieces.real, piece) + _PRIME_2 * _checksum(pieces.imag, piece)
    words = _to_unsigned(pieces)
    if words.dtype.itemsize == 8:
        return _checksum(words.astype(np.uint32), piece) + _PRIME_2 * _checksum((words >> 32).astype(np.uint32), piece)
    mixed, stride = words.astype(np.uint32), _PRIME_1
    for dim, size in zip(reversed(range(words.ndim)), reversed(piece), strict=False):
        if size > 1:
            position = lax.broadcasted_iota(np.uint32, words.shape, dim)
            position = position if size == words.shape[dim] else lax.rem(position, np.uint32(size))
            mixed, stride = mixed + position * np.uint32(stride), stride * size % 2**32
    mixed = (mixed ^ (mixed >> 15)) * _PRIME_2
    mixed = (mixed ^ (mixed >> 13)) * _PRIME_3
    return _add_words(mixed ^ (mixed >> 16))


def _add_words(words: jax.Array) -> jax.Array:
    """Sums all the words. A scatter's message is summed across its stack first, so XLA fuses that with `add`."""
    if _is_stack(words) and words.size and (length := math.gcd(words.shape[-1], LONGEST_ROW)) >= SHORTEST_ROW:
        words = lax.optimization_barrier(_add_rows(words).reshape(-1, length).sum(1, dtype=np.uint32))
    return words.sum(dtype=np.uint32)


def _add_rows(terms: jax.Array) -> jax.Array:
    """Sums a stack along its first dimension."""
    if len(terms) > MOST_UNROLLED_TERMS:
        return terms.sum(0, promote_integers=False)
    return functools.reduce(lax.add, (lax.index_in_dim(terms, row, keepdims=False) for row in range(len(terms))))


def _to_unsigned(block: jax.Array) -> jax.Array:
    """Returns a block's bits as unsigned integers of at least one byte. Complex numbers stay as they are."""
    if jnp.issubdtype(block.dtype, jnp.complexfloating):
        return block
    if block.dtype == np.bool_:
        return block.astype(np.uint8)
    bits = jax.dtypes.itemsize_bits(block.dtype)
    words = lax.bitcast_convert_type(block, np.dtype(f"uint{bits}"))
    return words.astype(np.uint8) if bits < 8 else words


def _from_unsigned(words: jax.Array, dtype: np.dtype) -> jax.Array:
    """Undoes `_to_unsigned`."""
    if words.dtype == dtype:
        return words
    if dtype == np.bool_:
        return words != 0
    bits = jax.dtypes.itemsize_bits(dtype)
    return lax.bitcast_convert_type(words.astype(f"uint{bits}") if bits < 8 else words, dtype)
