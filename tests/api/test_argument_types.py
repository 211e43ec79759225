"""A number of another type is converted or refused at the call, and never reaches a run's record."""

import dataclasses
import zlib

import jax.numpy as jnp
import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

import meshcut
from meshcut import commits
from meshcut.commits.log import entries
from meshcut.data import Examples, Rows, TokenFiles
from meshcut.runtime import Cluster, Training
from meshcut.runtime.protocol.policy import Policy
from tests.commits.support import small_schema, start_run


def test_whole_floats_and_numpys_numbers_train_and_resume(tmp_path):
    job = meshcut.Job({"data": 2}, lambda key: jnp.zeros(2), lambda n: np.ones(2, np.float32), lambda w, x: (w + x, {}))
    job = dataclasses.replace(job, memory_per_device=32e9)
    options = {"commit_every": 2e0, "seed": np.int64(1), "audit": np.float32(0.5), "stages": 1.0}
    assert meshcut.train(job, steps=np.int32(4), run_dir=tmp_path / "run", observers=[], **options).committed_step == 4
    assert meshcut.train(job, steps=1e1, run_dir=tmp_path / "run", observers=[], seed=1).committed_step == 10


def test_the_other_calls_take_such_numbers(tmp_path):
    def step(w, x):
        return w + x, {}

    job = meshcut.Job({"data": 2}, lambda key: jnp.zeros(2), lambda n: np.ones(2, np.float32), step)
    job = dataclasses.replace(job, evaluations={"all": meshcut.Evaluation(lambda w, x: {"w": w[0]}, [np.ones(2)])})
    run_dir, tracing = tmp_path / "run", {"trace": tmp_path / "trace.json", "trace_steps": (1.0, np.int64(2))}
    meshcut.train(job, steps=2, run_dir=run_dir, observers=[], **tracing)
    assert tracing["trace"].exists()
    assert meshcut.export(run_dir, tmp_path / "w.safetensors", 2.0) == 2
    assert meshcut.evaluate(job, run_dir, np.float32(2)).step == meshcut.replay(job, run_dir, 2.0).step == 2
    assert meshcut.check(job, steps=2.0, seed=np.int64(1), force_rewrites=False)
    assert meshcut.check(job, steps=1, seed=True, virtual=True, force_rewrites=False)


@pytest.mark.parametrize("scalar", [jnp.int32, np.array])
def test_an_array_of_no_dimensions_is_a_number(scalar):
    assert repr(Examples(np.ones((9, 8)), scalar(2))(0).shape) == "(2, 8)"


def test_a_sources_sizes_become_ints(tmp_path):
    np.save(tmp_path / "train.npy", np.random.default_rng(0).integers(0, 500, 4000, np.uint16))
    tokens = TokenFiles(tmp_path / "train.npy", 4 / 2, np.int64(8))(0)["inputs"]
    leaves = tokens, Examples(np.ones((9, 8)), np.int64(2))(0), Rows((np.int64(2), 8.0), np.int32, np.ones)
    assert {repr(leaf.shape) for leaf in leaves} == {"(2, 8)"}
    with pytest.raises(meshcut.BadInput, match=r"`batch_size` is 2\.5"):
        Examples(np.ones((9, 8)), 5 / 2)


@pytest.mark.parametrize("given", [{"job": "caf\udce9/j.py"}, {"run_dir": "caf\udce9"}, {"settings": {"a": "\udce9"}}])
def test_a_name_that_is_not_utf8_is_refused(given):
    with pytest.raises(meshcut.BadInput, match="not valid UTF-8"):
        Training(**{"job": "job.py", "mesh": {"data": 1}, "steps": 1, "run_dir": "run"} | given)


def test_an_entry_that_could_not_be_read_is_never_written(tmp_path):
    log = start_run(tmp_path, small_schema())
    with pytest.raises(ValueError, match="not written"):
        log.record_end(2.0)
    log.record_end("stopped")
    assert commits.open_log(tmp_path).run == log.run


@pytest.mark.parametrize(
    "given",
    [{"steps": 2.5}, {"steps": float("inf")}, {"keep": "2"}, {"eval_every": True}, {"audit": None}, {"stand_in": "no"}],
)
def test_a_value_that_is_no_such_number_is_refused(given):
    with pytest.raises(meshcut.BadInput, match=f"`{next(iter(given))}` is"):
        Training(**{"job": "job.py", "mesh": {"data": 1}, "steps": 1, "run_dir": "run"} | given)


def test_a_clusters_numbers_are_converted_too():
    assert [type(number) for number in (Cluster(workers=4 / 2).workers, Cluster(copies=np.int8(2)).copies)] == [int] * 2


@pytest.mark.parametrize("value", [0.1, False, None])
def test_a_setting_that_is_no_string_is_refused(value):
    with pytest.raises(meshcut.BadInput, match=r"setting `lr` .* string"):
        Training("job.py", {"data": 1}, 1, "run", {"lr": value})


def test_a_record_that_could_not_be_read_is_never_written(tmp_path):
    log = start_run(tmp_path, small_schema())
    good = log.run
    with pytest.raises(meshcut.BadInput, match="Expected `str`"):
        log.record_run(replace(good, invocation=commits.Invocation({}, {"lr": 0.1}, "")))
    assert commits.open_log(tmp_path).run == good


def test_such_a_record_of_an_earlier_release_is_read(tmp_path):
    given = commits.Invocation({"commit_every": 1e3, "audit": 0.5}, {"lr": 0.1}, "", cap_bytes=32e9)
    stored = replace(start_run(tmp_path, small_schema()).run, invocation=given, plan_flags={"stages": 1.0})
    run = entries.decode_run(zlib.compress(msgspec.msgpack.encode(stored)), stored_format=2)
    assert (run.invocation.settings, run.invocation.cap_bytes) == ({"lr": "0.1"}, 32 * 10**9)
    assert (Policy.of(run), run.plan_flags) == (Policy(commit_every=1000, audit=0.5), {"stages": 1})
