"""The design that lost (see ../slots.md): a step writes its new state straight into the other slot.

    python journal/slots/in_place.py [BATCH_ROWS]

It times one worker's step in four ways, in turn. The slots are memory files that are mapped over XLA's own buffers,
which is the part that would have needed an allocator of our own. It has no protocol, and trains nothing.
"""

import ctypes
import mmap
import os
import statistics
import sys
import time

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.runtime.worker.slots import SlotWriter
from meshcut.runtime.worker.snapshot import hash_blocks
from meshcut.system.processes import MemoryFile

ROWS, COLUMNS, ROUNDS = 9000, 4000, 12
MAP_FIXED = 0x10
State = list[jax.Array]


def step(state: State, x: jax.Array) -> State:
    """Runs Adam on one layer."""
    w, m, v = state
    grad = jax.grad(lambda w: jnp.mean((jnp.tanh(x @ w.T) - 0.5) ** 2))(w)
    m, v = 0.9 * m + 0.1 * grad + 1e-9, 0.99 * v + 0.01 * grad * grad + 1e-12
    return [w - 1e-4 * m / (jnp.sqrt(v) + 1e-8), m, v]


def fresh() -> State:
    """Returns 432 MB of state."""
    return jax.block_until_ready([jnp.full((ROWS, COLUMNS), 0.01 * (index + 1)) for index in range(3)])


def in_files(state: State) -> State:
    """Replaces the pages of each array by those of a memory file with the same content."""
    for array in state:
        address, file = array.unsafe_buffer_pointer(), MemoryFile("slot")
        start = address - address % mmap.PAGESIZE
        length = address + array.nbytes - start
        os.pwrite(file.fd, ctypes.string_at(start, length), 0)
        flags = mmap.MAP_SHARED | mmap.MAP_POPULATE | MAP_FIXED
        ctypes.CDLL(None).mmap(ctypes.c_void_p(start), ctypes.c_size_t(length), 3, flags, file.fd, ctypes.c_long(0))
    return state


def views(state: State) -> list[np.ndarray]:
    """Returns the arrays' memory without a copy."""
    return [np.frombuffer(memoryview(array), np.float32) for array in state]


def main(batch_rows: int) -> None:
    """Prints the median time of each way."""
    x = jnp.ones((batch_rows, COLUMNS)) / COLUMNS
    donating = jax.jit(step, donate_argnums=0)
    across = jax.jit(lambda state, spare, x: step(state, x), donate_argnums=1, keep_unused=True)
    state, slots = fresh(), [in_files(fresh()), in_files(fresh())]
    writer = SlotWriter(MemoryFile("slots").path, sum(array.nbytes for array in state))
    times_s: dict[str, list[float]] = {"step": [], "copy and hash": [], "step into a slot": [], "its hash": []}
    for turn in range(ROUNDS):
        began_at = time.perf_counter()
        state = jax.block_until_ready(donating(state, x))
        times_s["step"].append(time.perf_counter() - began_at)
        times_s["copy and hash"].append(writer.fill(turn % 2, views(state))[1])
        began_at = time.perf_counter()
        slots = [jax.block_until_ready(across(*slots, x)), slots[0]]
        times_s["step into a slot"].append(time.perf_counter() - began_at)
        began_at = time.perf_counter()
        hash_blocks(views(slots[0]))
        times_s["its hash"].append(time.perf_counter() - began_at)
    medians = (f"{name} {1000 * statistics.median(each[2:]):.0f} ms" for name, each in times_s.items())
    print(f"{batch_rows} rows: {', '.join(medians)}", flush=True)
    os._exit(0)  # XLA must not free the pages that were replaced.


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 192)
