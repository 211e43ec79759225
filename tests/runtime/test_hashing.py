"""The hashes of batches, and the blocks that they are of."""

import shutil
from unittest import mock

import ml_dtypes
import numpy as np
import pytest

from meshcut.backends.executable import Leaf
from meshcut.checkpoint import digest
from meshcut.data import TokenFiles
from meshcut.frontend.opened_files import OpenedFiles, recording_files
from meshcut.runtime.input import data_files, hashing
from meshcut.runtime.input.block_files import block_of
from meshcut.runtime.protocol.batch_hashes import COPY, BatchHistory
from meshcut.runtime.protocol.coordinator.generation import GenerationState
from meshcut.sharding import Sharding


@pytest.mark.parametrize("dtype", [bool, np.uint8, ml_dtypes.int4, ml_dtypes.bfloat16, np.float32, np.complex64])
@pytest.mark.parametrize("shape", [(5,), (5, 3), (5, 2, 4)])
def test_a_hash_sees_every_element_and_its_place_however_the_rows_are_split(shape, dtype):
    seen = {hashing.hash_rows("x", np.zeros(shape, dtype))}
    for index in np.ndindex(shape):
        rows = np.zeros(shape, dtype)
        rows[index] = 1
        whole = hashing.hash_rows("x", np.asfortranarray(rows))
        assert whole == digest.combine([hashing.hash_rows("x", rows[:2]), hashing.hash_rows("x", rows[2:], 2)])
        seen.add(whole)
    assert len(seen) == rows.size + 1


def test_a_batch_of_many_leaves_has_few_hashes_that_see_them_all():
    arrays = {f"{number:03}": np.asarray(number) for number in range(200)}
    hashes = hashing.hash_plain_arrays("batch", arrays)
    assert len(hashes) <= hashing.MOST_SEPARATE_ARRAYS + 1
    assert hashes != hashing.hash_plain_arrays("batch", arrays | {"150": arrays["151"], "151": arrays["150"]})


def test_a_large_numpy_scalar_is_narrowed_as_jax_does():
    leaf = Leaf("seed", (), "int32", Sharding(()))
    assert block_of(np.asarray(np.int64(2**31 + 5)), leaf, rank=0) == -(2**31) + 5


@pytest.mark.parametrize(("copies", "checked"), [((5, 5, 5), [(), (), ()]), ((5, 5, 6), [(1,), (2,), (0,)])])
def test_machines_check_each_others_rows_until_they_are_seen_to_read_the_same_files(copies, checked):
    state = GenerationState(1, mock.Mock(step=0), mock.Mock(finished=0), ["a", "b", "c"], ())
    state.pair_machines(machines := [(0,), (1,), (2,)])
    assert list(map(state.checked_ranks, machines)) == [(1,), (2,), (0,)]
    for agent, copy in zip("abc", copies, strict=True):
        hashes = {1: {(COPY, 0): copy}}
        state.hear(0, mock.Mock(agent=agent, finished=0, batch_hashes=hashes, metrics=(), nan_changes={}, saves=()))
    state.compare_batches(BatchHistory(), str)
    assert state.batches_until == 1 and list(map(state.checked_ranks, machines)) == checked


def test_files_are_identified_with_their_series_and_without_logs_or_token_files(tmp_path):
    def identify(folder):
        with recording_files(OpenedFiles()) as opened:
            tokens = TokenFiles(folder / "tokens*.npy", 1, 2)
            assert data_files.hash_stamps(opened, [tokens]) is None
            (folder / "part-0.txt").read_text()
            with open(folder / "log", "a+") as log:
                log.write("more")
        return data_files.hash_stamps(opened, [tokens]), data_files.hash_contents(opened, [tokens])

    (original := tmp_path / "original").mkdir()
    np.save(original / "tokens.npy", np.arange(9))
    for part in "01":
        (original / f"part-{part}.txt").write_text("a")
    stamps, contents = identify(original)
    copied_stamps, copied_contents = identify(shutil.copytree(original, tmp_path / "copy"))
    assert copied_stamps != stamps and copied_contents == contents
    (original / "part-1.txt").write_text("b")
    assert identify(original)[1] != contents
