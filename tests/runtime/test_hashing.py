"""The hashes of batches, and the blocks that they are of."""

import os
import shutil
import types
from unittest import mock

import ml_dtypes
import numpy as np
import pytest

from meshcut.backends.executable import Leaf
from meshcut.checkpoint import digest
from meshcut.data import TokenFiles
from meshcut.job.opened_files import OpenedFiles, recording_files
from meshcut.runtime.input import data_files, hashing
from meshcut.runtime.input.block_files import block_of
from meshcut.runtime.launch import data_check
from meshcut.runtime.protocol.batch_hashes import COPY, IMPORT, MOST_IMPORTS, BatchHistory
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
        nothing_else = {"metrics": (), "nan_changes": {}, "saves": (), "stall": None}
        state.hear(0, mock.Mock(agent=agent, finished=0, batch_hashes=hashes, **nothing_else))
    state.compare_batches(BatchHistory(), str)
    assert state.batches_until == 1 and list(map(state.checked_ranks, machines)) == checked


def test_machines_and_replays_may_import_other_modules_and_commits_gather_the_first_hash_of_each():
    def hashes(**modules):
        return {(("batch", "x"), 0): 1} | {((IMPORT, name), 0): value for name, value in modules.items()}

    history, successor = BatchHistory(), BatchHistory()
    assert not history.admit(1, {"a": hashes(one=1), "b": hashes(one=2, two=2)}, str)
    assert not history.admit(1, {"a": hashes(one=3), "b": hashes()}, str)
    successor.begin_at(1, history.to_commit(1))
    assert not successor.admit(2, {"a": hashes(**{f"made{number}": 0 for number in range(MOST_IMPORTS)})}, str)
    imports = {name: value for (kind, name), value in successor.to_commit(2).items() if kind == IMPORT}
    assert (imports["one"], imports["two"], len(imports)) == (1, 2, MOST_IMPORTS)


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


@pytest.mark.parametrize("sets_the_time_back", [False, True])
@pytest.mark.parametrize("limit", ["MOST_FILES", "MOST_HASHED_BYTES"])
def test_an_edit_to_any_file_of_a_large_corpus_is_seen(tmp_path, monkeypatch, limit, sets_the_time_back):
    monkeypatch.setattr(data_files, limit, 2)
    monkeypatch.delenv("SLURM_JOB_ID", raising=False)
    for part in "012":
        (last := tmp_path / f"part-{part}.txt").write_text("a")
    with recording_files(OpenedFiles()) as opened:
        (tmp_path / "part-0.txt").read_text()
    before, status = data_files.hash_contents(opened, []), last.stat()
    assert data_files.hash_contents(opened, []) == before
    while last.stat().st_ctime_ns == status.st_ctime_ns:  # The kernel's clock for files is coarse.
        last.write_text("b")
    if sets_the_time_back:
        os.utime(last, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert data_files.hash_contents(opened, []) != before


def test_a_requeued_job_knows_another_nodes_copy_of_a_large_corpus_by_its_contents(tmp_path, monkeypatch):
    def hash_of_copy(name, last):
        (folder := tmp_path / name).mkdir()
        for part, text in enumerate(["a", "a", last]):
            (folder / f"part-{part}.txt").write_text(text)
        os.utime(folder / "part-2.txt", (len(name), len(name)))
        with recording_files(OpenedFiles()) as opened:
            (folder / "part-0.txt").read_text()
        return data_files.hash_contents(opened, [])

    monkeypatch.setattr(data_files, "MOST_FILES", 2)
    monkeypatch.setenv("SLURM_JOB_ID", "7")
    mount = types.SimpleNamespace(mountpoint=tmp_path, fstype="xfs")
    monkeypatch.setattr("psutil.disk_partitions", lambda all: [mount])
    assert hash_of_copy("first", "a") == hash_of_copy("second", "a") != hash_of_copy("stale", "b")
    mount.fstype = "lustre"
    assert hash_of_copy("shared", "a") != hash_of_copy("its twin", "a")


@pytest.fixture
def slow_job(monkeypatch):
    """A job whose batches take a second each on a clock of its own, except the first, which is in a cache."""
    job = types.SimpleNamespace(seconds=0)

    def batch(number):
        job.seconds += number > 0
        return np.int32(number)

    job.batch = batch
    monkeypatch.setattr(data_check, "time", types.SimpleNamespace(monotonic=lambda: job.seconds))
    monkeypatch.delenv("SLURM_JOB_END_TIME", raising=False)
    return job


def test_another_environment_delays_a_resume_only_briefly(slow_job):
    assert data_check.remake_history(slow_job, range(1, 1001), "", print, mock.Mock()) == {}
    assert slow_job.seconds == data_check.QUICK_S


def test_making_earlier_batches_again_is_not_silent_and_comes_after_other_refusals(slow_job):
    say = mock.Mock()
    assert data_check.remake_history(slow_job, range(1, 1001), "file has changed", say, mock.Mock())
    assert say.call_count == 2 and "about 388 s more" in say.call_args[0][0]
    with pytest.raises(LookupError):
        data_check.remake_history(slow_job, range(1, 1001), "file has changed", say, mock.Mock(side_effect=LookupError))
    assert slow_job.seconds == 999 + data_check.QUICK_S


def test_earlier_batches_that_would_outlast_every_allocation_are_not_made(slow_job, monkeypatch):
    monkeypatch.setenv("SLURM_JOB_START_TIME", "1000")
    monkeypatch.setenv("SLURM_JOB_END_TIME", "1600")
    assert data_check.remake_history(slow_job, range(1, 501), "file has changed", print, mock.Mock())
    with pytest.raises(Exception, match="over the job's time limit"):
        data_check.remake_history(slow_job, range(1, 1001), "file has changed", print, mock.Mock())
