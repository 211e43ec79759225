"""The hashes of batches, and the blocks that they are of."""

import types
from unittest import mock

import ml_dtypes
import numpy as np
import pytest
from msgspec.structs import replace

from meshcut.backends.executable import Leaf
from meshcut.commits import digest
from meshcut.data import Rows
from meshcut.data.cursor import Form, Place, Reached, Standing
from meshcut.job import hashing
from meshcut.job.frontend import Frontend
from meshcut.runtime.loader.block_files import block_of
from meshcut.runtime.protocol.batch_hashes import BatchHashes, BatchHistory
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


def test_each_machine_checks_the_rows_of_the_next():
    state = GenerationState(1, mock.Mock(step=0, kept=None), mock.Mock(finished=0), ["a", "b", "c"], ())
    state.pair_machines(machines := [(0,), (1,), (2,)])
    assert list(map(state.checked_ranks, machines)) == [(1,), (2,), (0,)]


def record_of(job, last):
    history, identity = BatchHistory(), hashing.identify(job, [])
    for step in range(1, last + 1):
        own = {(subject, 0): value for subject, value in hashing.batch_totals(job, step).items()}
        assert not history.admit(step, {"a": BatchHashes(identity | own)}, str)
    return history.to_commit(last)


def job_of(table, name="x", is_lazy=True):
    def batch(number):
        return {name: Rows((3,), "int32", table[number].__getitem__) if is_lazy else table[number]}

    return types.SimpleNamespace(batch=batch, frontend=Frontend())


@pytest.mark.parametrize("is_lazy", [True, False])
def test_every_row_of_the_first_and_the_last_batch_is_compared_before_a_resume(is_lazy):
    record = record_of(job_of(np.zeros((5, 3), np.int32)), 5)
    for number, row in np.ndindex(5, 3):
        table = np.zeros((5, 3), np.int32)
        table[number, row] = 1
        change = hashing.compare_ends(job_of(table, is_lazy=is_lazy), [], record)
        assert f"batch({number})" in change if number in (0, 4) else change is None


def test_a_leaf_that_has_another_name_is_not_passed_over():
    table = np.zeros((1, 3), np.int32)
    assert "other leaves" in hashing.compare_ends(job_of(table, "y"), [], record_of(job_of(table), 1))


def test_features_are_not_disabled_for_a_history_that_may_have_used_them():
    def hashes(value, *features):
        return BatchHashes({(("batch", "x"), 0): value, (("first_batch", "x"), 0): 0}, features=features)

    (first := BatchHistory()).admit(1, {"new": hashes(1, "AVX2")}, str)
    (resumed := BatchHistory()).begin_at(first.to_commit(1))
    assert not resumed.admit(2, {"new": hashes(2, "AVX2"), "old": hashes(2)}, str)
    assert resumed.admit(3, {"new": hashes(3, "AVX2"), "old": hashes(4)}, str) and not resumed.disabled_features


@pytest.mark.parametrize("other", [{"fingerprint": 2}, {"seed": 5}, {"places": {0: Place(1, taken=4, digest=9)}}])
def test_the_leader_admits_no_batch_whose_machines_have_come_to_different_places(other):
    def hashes(standing):
        return BatchHashes({(("batch", "x"), 0): 1}, reached=Reached({"web": standing}))

    own, history = Standing(1, Form(lanes=2), {0: Place(1, taken=4, digest=7)}, seed=0), BatchHistory()
    dispute = history.admit(1, {"a": hashes(own), "b": hashes(replace(own, **other))}, str)
    assert 'the source "web" has other records on a than on b' in dispute.reason and history.to_commit(1) is None
    second = replace(own, places={1: Place(1, taken=3)})
    assert not history.admit(1, {"a": hashes(own), "b": hashes(second)}, str)
    assert history.to_commit(1).cursors.now.sources["web"].places == own.places | second.places
