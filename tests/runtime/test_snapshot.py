"""A worker's snapshot takes no memory until it is written, and is restored only while it is unchanged."""

import queue
import subprocess
import sys
from unittest.mock import MagicMock, Mock

import ml_dtypes
import numpy as np
import pytest

from meshcut.commits import Checkpoint, Commit, SavedLeaf, Schema
from meshcut.runtime.worker.snapshot import Snapshot
from meshcut.runtime.worker.state_loader import StateLoader
from meshcut.runtime.worker.views import Views
from meshcut.sharding import Mesh, Sharding

SCRIPT = """
import ctypes
from meshcut.commits import SavedLeaf, Schema
from meshcut.system.processes import memory_bytes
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


def test_a_snapshot_that_has_decayed_is_not_taken_for_its_commit():
    schema = Schema(Mesh.of({"x": 1}), (SavedLeaf("w", (4,), "int8", Sharding(((),))),))
    shards, device, latest = Mock(), Mock(put=list), Checkpoint(Commit(1, 10, b""), schema)
    shards.restore.side_effect = lambda _, __, rank, blocks, secret: blocks[0].fill(2)
    snapshot = Snapshot(schema, shards, Mock(), Mock(), Mock(take=queue.Queue.get), Mock())
    loader = StateLoader(MagicMock(), device, Mock(), schema, snapshot, shards, Mock(), Mock())
    assert loader.load(2, 0, latest) == loader.load(3, 0, latest) == [[2] * 4] and shards.restore.call_count == 1
    snapshot.blocks[0][1] ^= 1
    assert loader.load(4, 0, latest) == [[2] * 4]


def test_no_thread_that_copies_a_leaf_is_given_a_view_of_it():
    """A pool's thread keeps its arguments for a while after its work is done. These keep them for good."""
    schema = Schema(Mesh.of({"x": 1}), (SavedLeaf("w", (5 << 20,), "int32", Sharding(((),))),))
    snapshot, kept = Snapshot(schema, Mock(), Mock(), Mock(), Mock(take=queue.Queue.get), Mock()), []
    snapshot._copiers = Mock(map=lambda work, *given: kept.append(given) or map(work, *given))
    leaf = np.arange(5 << 20, dtype=np.int32)
    views = Views(Mock(view=lambda block: block))
    snapshot.keep(views.of([leaf]))
    views.assert_returned()
    assert kept and np.array_equal(snapshot.blocks[0], leaf)
    kept.append(next(views.of([leaf]))[1:])
    with pytest.raises(AssertionError, match="still held"):
        views.assert_returned()


@pytest.mark.parametrize("dtype", ["bool", "bfloat16", "int4", "complex64"])
@pytest.mark.parametrize("shape", [(), (0, 3), (2, 3)])
def test_a_lent_view_is_its_leaf(shape, dtype):
    leaf = np.ones(shape, getattr(ml_dtypes, dtype, dtype))
    (view,) = Views(Mock(view=lambda block: block)).of([leaf])
    assert (view.shape, view.dtype, view.ctypes.data) == (leaf.shape, leaf.dtype, leaf.ctypes.data)
