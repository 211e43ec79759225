"""The job's own data under `meshcut.open`."""

import secrets
import time

import jax.numpy as jnp
import numpy as np
import pytest

import meshcut
from meshcut.data import Examples
from meshcut.rpc import frames
from meshcut.runtime.loader import remote_job
from tests.support.ports import free_ports

pytestmark = pytest.mark.processes


def job_of(batch) -> meshcut.Job:
    return meshcut.Job({"data": 1}, lambda key: jnp.int32(0), batch, lambda total, x: (total + x.sum(), {"ids": x[:8]}))


def test_a_step_on_a_cluster_keeps_and_records_the_place(tmp_path):
    def job(size):
        return job_of(Examples(np.arange(99, dtype=np.int32), size))

    (secret := tmp_path / "secret").touch(0o600)
    secret.write_text(secrets.token_hex(32))
    cluster = meshcut.Cluster(listen=f"127.0.0.1:{free_ports(1)}", secret_file=secret, workers=1)
    run_dir, changes = tmp_path / "run", {"program", "data"}
    meshcut.train(job(4), steps=5, run_dir=run_dir)
    with meshcut.open(job(2), run_dir=run_dir, cluster=cluster, allow_changes=changes) as run:
        assert run.step()["ids"].tolist() == [20, 21]
    with meshcut.open(job(1), run_dir=run_dir, allow_changes=changes) as run:
        assert run.step()["ids"].tolist() == [22]


def test_the_audit_never_runs_the_jobs_code_beside_the_loop(tmp_path):
    is_in_the_loop, overlaps = False, []

    def batch(n):
        overlaps.append(is_in_the_loop)
        time.sleep(0.002)
        overlaps.append(is_in_the_loop)
        made.add(n)
        return np.int32([n])

    made = set()
    meshcut.train(job_of(batch), steps=100, run_dir=tmp_path)
    made.clear()
    with meshcut.open(job_of(batch), run_dir=tmp_path) as run:
        while 90 not in made:
            run.step()
            is_in_the_loop = True
            time.sleep(0.01)
            is_in_the_loop = False
    assert not any(overlaps)


@pytest.mark.parametrize("observer_s", [0.02, 3])
def test_an_observer_never_draws_a_job_objects_random_numbers(tmp_path, observer_s):
    def batch(n):
        np.random.seed(n)
        time.sleep(0.02)
        return np.int32([np.random.randint(1000)])

    def observe(event):
        until = time.monotonic() + (observer_s if event.get("step") == 3 else 0.001)
        while event["event"] == "step" and time.monotonic() < until:
            np.random.random()

    job = meshcut.Job({"data": 1}, lambda key: 0, batch, lambda total, x: (total + x[0], {"total": total + x[0]}))
    result = meshcut.train(job, steps=60, run_dir=tmp_path, observers=[observe], commit_every=60)
    assert result.metrics["total"] == sum(np.random.RandomState(n).randint(1000) for n in range(60))


def test_a_job_objects_stuck_batch_is_waited_for_and_its_half_filled_cache_is_not_read(tmp_path):
    shards = {}

    def batch(n):
        if n not in shards:
            shards[n] = [n]
            time.sleep(8 * (n == 1))
            shards[n].append(100)
        return np.int32([sum(shards[n])])

    assert meshcut.train(job_of(batch), steps=2, run_dir=tmp_path, stall_limit_s=1).metrics["ids"] == [101]


def test_a_given_batch_does_not_hide_a_change_to_the_earlier_ones(tmp_path):
    data = np.ones((20, 1), np.int32)
    job = job_of(lambda n: data[n])
    with meshcut.open(job, run_dir=tmp_path) as run:
        for number in range(9):
            run.step(np.int32([7])) if number in (4, 5, 8) else run.step()
    meshcut.train(job, steps=10, run_dir=tmp_path)
    data[2] = 9
    with pytest.raises(meshcut.MeshcutError, match=r"batch\(2\), which step 3 trained on"):
        meshcut.train(job, steps=11, run_dir=tmp_path)


def test_a_given_batch_uses_up_none_of_the_jobs_own(tmp_path):
    job, seen = job_of(meshcut.data.Feed(np.arange(99, dtype=np.int32), batch_size=2)), []
    with meshcut.open(job, run_dir=tmp_path) as run:
        for is_given in (True, False, True, True, False, False, True):
            seen += (run.step(np.int32([99, 99])) if is_given else run.step())["ids"].tolist()
    assert [each for each in seen if each != 99] == [*range(6)]
    assert meshcut.train(job, steps=9, run_dir=tmp_path).metrics["ids"] == [8, 9]  # It passes the recheck too.


def test_a_called_function_sees_its_variables_as_they_are_now(tmp_path):
    def shifted(total):
        return total + shift

    with meshcut.open(job_of(lambda n: np.int32([n])), run_dir=tmp_path) as run:
        for shift in (1, 2, 1):
            assert run.call(shifted) == shift


def test_a_job_objects_batch_may_be_larger_than_a_frame(tmp_path, monkeypatch):
    monkeypatch.setattr(frames, "MAX_FRAME_BYTES", 1 << 21)
    monkeypatch.setattr(remote_job, "PART_BYTES", 1 << 20, raising=False)
    batch = {"a": np.arange(1_000_001, dtype=np.int32), "b": np.zeros(0, np.int32), "c": np.int32(5)}
    job = meshcut.Job({"data": 1}, lambda key: 0, lambda n: batch, lambda w, x: (w, {"last": x["a"][-1] + x["c"]}))
    meshcut.train(job, steps=1, run_dir=tmp_path, observers=[(events := []).append])
    assert [each["metrics"]["last"] for each in events if each["event"] == "step"] == [1_000_005]
