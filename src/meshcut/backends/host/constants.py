"""Passes the large arrays that a function closes over as arguments, so that a worker holds one copy of each.

An array that is left in the code is held about seven times while XLA loads the executable, and three times afterwards.
"""

import mmap
from collections.abc import Callable, Sequence

import jax
import numpy as np
import xxhash
from jax.extend.core import ClosedJaxpr

from meshcut.backends.executable import Constant

MAX_EMBEDDED_BYTES = 256 << 10
"""The smallest arrays stay in the code, where XLA can fold them, until they add up to this."""
MIN_HOISTED_BYTES = 1 << 10
"""Below this size, the objects that describe an argument take more memory than the copies of an embedded array."""
ALIGNMENT_BYTES = 64
"""XLA uses a host array in place only if it is aligned to this."""
CHUNK_BYTES = 128 << 10


def hoist(traced: ClosedJaxpr) -> tuple[Callable[..., Sequence[jax.Array]], list[np.ndarray]]:
    """Returns a function that takes the original arguments and then the hoisted arrays, and those arrays."""
    hoisted = _choose(traced)

    def function(*arguments: jax.Array) -> Sequence[jax.Array]:
        own = len(traced.in_avals)
        consts = dict(enumerate(traced.consts)) | dict(zip(hoisted, arguments[own:], strict=True))
        return jax.core.eval_jaxpr(traced.jaxpr, list(consts.values()), *arguments[:own])

    return function, list(hoisted.values())


def _choose(traced: ClosedJaxpr) -> dict[int, np.ndarray]:
    """Returns the arrays to hoist, by their positions among the jaxpr's constants."""
    arrays = {
        position: np.asarray(const, jax.typeof(const).dtype)
        for position, const in enumerate(traced.consts)
        if isinstance(getattr(const, "dtype", None), np.dtype)  # Typed keys stay in the code.
    }
    chosen, total_bytes = {}, 0
    for position, array in sorted(arrays.items(), key=lambda pair: pair[1].nbytes):
        if array.nbytes >= MIN_HOISTED_BYTES and not _is_uniform(array):
            total_bytes += array.nbytes
            if total_bytes > MAX_EMBEDDED_BYTES:
                chosen[position] = array
    return chosen


def _is_uniform(array: np.ndarray) -> bool:
    """Whether all elements have the same bits, in which case XLA stores only one of them."""
    stored = array[tuple(slice(None) if stride else slice(1) for stride in array.strides)]
    elements = np.ascontiguousarray(stored).view(np.uint8).reshape(-1, array.itemsize)
    return bool((elements[:1024] == elements[0]).all() and (elements == elements[0]).all())


def pack(array: np.ndarray) -> Constant:
    """Turns a hoisted array into the form in which it is shipped."""
    data = array.tobytes()
    digest = xxhash.xxh3_128_hexdigest(data)
    return Constant(f"{array.dtype.name}{array.shape} {digest}", array.shape, array.dtype.name, memoryview(data))


def unpack(constant: Constant) -> np.ndarray:
    """Copies a shipped array into memory that XLA can use in place.

    A worker's bundle refers to a mapped file. The file's pages are dropped as the copy advances, so that they never
    add up to a second copy in the worker's resident memory.
    """
    source = constant.data
    memory = np.empty(source.nbytes + ALIGNMENT_BYTES, np.uint8)
    target = memory[-memory.ctypes.data % ALIGNMENT_BYTES :][: source.nbytes]
    for start in range(0, source.nbytes, CHUNK_BYTES):
        target[start : start + CHUNK_BYTES] = source[start : start + CHUNK_BYTES]
        if isinstance(source.obj, mmap.mmap):
            source.obj.madvise(mmap.MADV_DONTNEED)
    return target.view(constant.dtype).reshape(constant.shape)
