"""A worker's snapshot takes no memory until it is written, whatever loading the code has left in the heap."""

import subprocess
import sys

SCRIPT = """
import ctypes
from meshcut.checkpoint import SavedLeaf, Schema
from meshcut.runtime.os.processes import memory_bytes
from meshcut.runtime.worker import snapshot
from meshcut.sharding import Mesh, Sharding

leaves = ("odd", (3,), "int8"), ("large", (1 << 23,), "float32"), ("empty", (0,), "bfloat16")
schema = Schema(Mesh.of({"x": 1}), tuple(SavedLeaf(*leaf, Sharding(((),))) for leaf in leaves))
libc = ctypes.CDLL(None)
libc.malloc.restype, libc.free.argtypes = ctypes.c_void_p, [ctypes.c_void_p]
*freed, kept = sorted(libc.malloc(1 << 16) for _ in range(1000))  # The last one keeps the heap from shrinking.
for address in freed:
    libc.free(address)
libc.malloc_trim(0)

before = memory_bytes("VmRSS")
blocks = snapshot._untouched_blocks(schema)
assert memory_bytes("VmRSS") - before < 1 << 20
assert [(block.shape, block.dtype.name) for block in blocks] == [leaf[1:] for leaf in leaves]
blocks[0][:] = 1
assert blocks[1].flags.aligned and not blocks[1].any()
"""


def test_it_does_not_reuse_and_clear_what_the_heap_has_free():
    done = subprocess.run([sys.executable, "-c", SCRIPT], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
