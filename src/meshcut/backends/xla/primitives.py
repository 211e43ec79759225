"""The three JAX collectives that move data between devices, with and without checksums.

Gloo trusts TCP, whose 16-bit checksum is too weak for weeks of traffic, and XLA gives no access to Gloo's bytes. So on
Gloo the program checks its own messages: the sender appends a checksum to each, and the receiver computes it again.
A float sum cannot be checked in that way, so checked sums are made from these three collectives and local additions.
"""

from collections.abc import Callable, Sequence

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.backends.xla import axes
from meshcut.sharding import Mesh, SubAxes

Pairs = Sequence[tuple[int, int]]
"""The sender and the receiver of each message, as ranks."""

_PRIME_1, _PRIME_2, _PRIME_3 = np.uint32(0x9E3779B1), np.uint32(0x85EBCA77), np.uint32(0xC2B2AE3D)
"""Constants of the 32-bit xxHash."""


class Primitives:
    """Moves blocks between the devices of a mesh, and trusts the links."""

    is_checked = False

    def __init__(self, mesh: Mesh) -> None:
        self.mesh = mesh
        self.intact: list[jax.Array] = []
        """This says, for each collective so far, whether this device's messages matched their checksums."""

    def all_gather(self, block: jax.Array, sub_axes: SubAxes) -> jax.Array:
        """Returns the blocks of the whole group as a stack."""
        return as_bits(lambda bits: lax.all_gather(bits, axes.names(sub_axes)), block)

    def all_to_all(self, pieces: jax.Array, sub_axes: SubAxes) -> jax.Array:
        """Sends piece i of a stack to device i of the group, and returns the stack of pieces that arrive."""
        return as_bits(lambda bits: lax.all_to_all(bits, axes.names(sub_axes), 0, 0), pieces)

    def permute(self, block: jax.Array, pairs: Pairs) -> jax.Array:
        """Returns the block that is sent to this device, or zeros if there is none."""
        return as_bits(lambda bits: lax.ppermute(bits, axes.all_names(self.mesh), pairs), block)

    def materialize(self, block: jax.Array) -> jax.Array:
        """Makes XLA store a block, so that all its users see the same bits.

        Otherwise XLA may fuse the block's computation into each user, and round it differently in each. It does not
        fuse through a collective, even one in which nothing leaves its device.
        """
        return Primitives.permute(self, block, [(device, device) for device in range(self.mesh.size)])


class CheckedPrimitives(Primitives):
    """Moves the same blocks with a checksum on every message, and notes in `intact` whether they all matched."""

    is_checked = True

    def all_gather(self, block: jax.Array, sub_axes: SubAxes) -> jax.Array:
        return self._open(super().all_gather(self._seal(block[None])[0], sub_axes), block.shape, block.dtype)

    def all_to_all(self, pieces: jax.Array, sub_axes: SubAxes) -> jax.Array:
        return self._open(super().all_to_all(self._seal(pieces), sub_axes), pieces.shape[1:], pieces.dtype)

    def permute(self, block: jax.Array, pairs: Pairs) -> jax.Array:
        messages = super().permute(self._seal(block[None]), pairs)
        gets_nothing = np.isin(np.arange(self.mesh.size), [receiver for _, receiver in pairs], invert=True)
        (received,) = self._open(messages, block.shape, block.dtype)
        self.intact[-1] |= jnp.asarray(gets_nothing)[lax.axis_index(axes.all_names(self.mesh))]
        return received

    def _seal(self, pieces: jax.Array) -> jax.Array:
        """Turns a stack of pieces into a matrix with a message in each row: a piece's words, then their checksum."""
        words = _to_words(pieces).reshape(len(pieces), -1)
        messages = self.materialize(jnp.pad(words, ((0, 0), (0, _checksum_words(words)))))
        checksums = _checksums(messages[:, : words.shape[1]])
        return lax.dynamic_update_slice(messages, checksums, (0, words.shape[1]))

    def _open(self, messages: jax.Array, shape: tuple[int, ...], dtype: np.dtype) -> jax.Array:
        """Checks a matrix of messages, and turns it back into a stack of pieces of this shape and type."""
        words, checksums = jnp.split(messages, [messages.shape[1] - _checksum_words(messages)], axis=1)
        self.intact.append((_checksums(words) == checksums).all())
        return _from_words(words, dtype).reshape(len(messages), *shape)


def as_bits(move: Callable[[jax.Array], jax.Array], block: jax.Array) -> jax.Array:
    """Moves narrow floats as integers. XLA's CPU backend would widen them, and send twice the bytes."""
    if not is_narrow_float(block):
        return move(block)
    return move(block.view(f"uint{8 * block.dtype.itemsize}")).view(block.dtype)


def is_narrow_float(block: jax.Array) -> bool:
    """Returns whether a block holds floats of fewer than 32 bits."""
    return jnp.issubdtype(block.dtype, jnp.floating) and block.dtype.itemsize < 4


def _checksums(words: jax.Array) -> jax.Array:
    """Returns a 32-bit checksum of each row, in words of the rows' own type.

    It is the sum of the words after each has been mixed with its position by xxHash's final avalanche. xxHash itself
    is sequential, whereas XLA can vectorize this. The mixing is one-to-one, so damage to a single word is always found.
    """
    mixed = words.astype(np.uint32) + lax.broadcasted_iota(np.uint32, words.shape, 1) * _PRIME_1
    mixed = (mixed ^ (mixed >> 15)) * _PRIME_2
    mixed = (mixed ^ (mixed >> 13)) * _PRIME_3
    return (mixed ^ (mixed >> 16)).sum(axis=1, dtype=np.uint32, keepdims=True).view(words.dtype)


def _checksum_words(words: jax.Array) -> int:
    return 4 // words.dtype.itemsize


def _to_words(block: jax.Array) -> jax.Array:
    """Returns a block's bits as a vector of unsigned integers of 8, 16 or 32 bits."""
    flat = block.ravel()
    if flat.dtype == np.bool_:
        return flat.astype(np.uint8)
    if jnp.issubdtype(flat.dtype, jnp.complexfloating):
        return _to_words(jnp.stack([flat.real, flat.imag], axis=1))
    bits = min(jax.dtypes.itemsize_bits(flat.dtype), 32)
    words = lax.bitcast_convert_type(flat, np.dtype(f"uint{bits}")).ravel()
    return words.astype(np.uint8) if bits < 8 else words


def _from_words(words: jax.Array, dtype: np.dtype) -> jax.Array:
    """Undoes `_to_words`."""
    flat = words.ravel()
    if dtype == np.bool_:
        return flat != 0
    if jnp.issubdtype(dtype, jnp.complexfloating):
        parts = _from_words(flat, jnp.finfo(dtype).dtype).reshape(-1, 2)
        return lax.complex(parts[:, 0], parts[:, 1])
    bits = jax.dtypes.itemsize_bits(dtype)
    if bits < 8:
        flat = flat.astype(f"uint{bits}")
    return lax.bitcast_convert_type(flat.reshape(-1, bits // 32) if bits > 32 else flat, dtype)
