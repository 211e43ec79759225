"""`run.weights` gives the state's tensors whole, a few at a time, and commits nothing."""

import os
import signal

import jax.numpy as jnp
import numpy as np
import pytest
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.api.opening import weights
from meshcut.runtime.services import caller, caller_links
from tests.api.test_open import events, newest_worker
from tests.runtime.commands import eventually

pytestmark = pytest.mark.processes

ROWS = caller_links.LARGE_BYTES // 1024 + 1


def init(key):
    large = jnp.arange(ROWS * 256, dtype=jnp.float32).reshape(ROWS, 256)
    return {"rows": large, "columns": large.T[:, :-2] + 1, "whole": jnp.full(3, 1e5), "count": jnp.int32(0)}


def step(state, _):
    return {name: leaf + 1 for name, leaf in state.items()}, {}


JOB = meshcut.Job({"a": 3}, init, np.int32, step, {"rows": P("a"), "columns": P(None, "a"), "whole": P()})


def test_they_come_whole_through_failures_and_with_no_commit(tmp_path, monkeypatch):
    monkeypatch.setattr(weights, "GROUP_BYTES", 1 << 20)
    wanted, broken = step(init(None), 0)[0], []

    def break_the_first(connection, results):
        if not broken:
            broken.append(connection.close())
        return caller_links.receive_large(connection, results)

    monkeypatch.setattr(caller, "receive_large", break_the_first)
    with meshcut.open(JOB, run_dir=tmp_path, commit_every=None) as run:
        run.step()
        got = dict(run.weights())
        assert broken and got.keys() == wanted.keys()
        assert all(np.array_equal(got[name], x) and got[name].dtype == x.dtype for name, x in wanted.items())
        assert not [each for each in events(tmp_path, "commit") if each["step"]]

        narrow = run.weights(jnp.bfloat16, only=["^rows", "^co"])
        got = dict([next(narrow)])
        os.kill(eventually(lambda: newest_worker(tmp_path)), signal.SIGKILL)
        got |= dict(narrow)
        assert {name: x.dtype.name for name, x in got.items()} == dict.fromkeys(got, "bfloat16") | {"count": "int32"}
        assert np.array_equal(got["rows"], wanted["rows"].astype(jnp.bfloat16)) and len(got) == 3


def test_mistakes_are_refused_and_the_run_goes_on(tmp_path, monkeypatch):
    monkeypatch.setattr(weights, "GROUP_BYTES", 1 << 20)
    with meshcut.open(JOB, run_dir=tmp_path) as run:
        with pytest.raises(meshcut.BadInput, match="cannot be given as int8"):
            run.weights("int8")
        with pytest.raises(meshcut.BadInput, match="matches no weight"):
            run.weights(only="nothing")
        with pytest.raises(meshcut.BadInput, match="which float16 cannot hold"):
            dict(run.weights("float16", only="whole"))
        next(stream := run.weights())
        run.step()
        with pytest.raises(meshcut.BadInput, match="has taken a step while the weights of step 0"):
            dict(stream)
        assert dict(run.weights(only="count")) == {"count": 1}
