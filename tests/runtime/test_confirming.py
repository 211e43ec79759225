"""A commit whose files are lost while the workers still hold its state is made whole again, with no further step."""

import contextlib
import dataclasses
import shutil

import jax.numpy as jnp
import numpy as np
import pytest
import safetensors.numpy
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut import commits, rpc
from tests.commits.etcd_cluster import TrialCluster
from tests.commits.support import flip_byte
from tests.commits.test_losses import JOB, PURGE, count_in
from tests.runtime.commands import Command, eventually, train
from tests.support.needs import needs_etcd
from tests.support.ports import free_ports

pytestmark = pytest.mark.processes


def job_on(workers):
    def init(key):
        return {"w": 0, "frozen": jnp.arange(100_000)}

    return meshcut.Job({"x": workers}, init, np.int32, lambda s, x: (s | {"w": s["w"] + 1}, {}), {"frozen": P("x")})


def lose(run_dir, step):
    shards = commits.storage_of(run_dir).shards()
    shards.discard(next(save for save in shards.saves() if save.step == step))


def assert_exports(step, run_dir, out):
    assert meshcut.export(run_dir, out) == step
    state = safetensors.numpy.load_file(out)
    assert state["w"] == step and np.array_equal(state["frozen"], np.arange(100_000))


def commit_two_steps(run):
    for _ in range(2):
        run.step()
        run.commit()


@pytest.mark.parametrize(
    "place",
    ["directory", pytest.param("bucket", marks=pytest.mark.needs("minio")), pytest.param("disk", marks=needs_etcd)],
)
def test_a_commit_that_returns_can_be_exported_and_resumed(tmp_path, request, place):
    run_dir, options = request.getfixturevalue("bucket") if place == "bucket" else tmp_path / "run", {}
    with contextlib.ExitStack() as stack:
        if place == "disk":
            endpoints = stack.enter_context(TrialCluster(tmp_path, size=1)).members.endpoints
            etcd = commits.Etcd.of(list(endpoints), "run", secret := tmp_path / "secret")
            options = {"cluster": meshcut.Cluster(etcd=etcd, copies=1, secret_file=secret)}
        with meshcut.open(job_on(2), run_dir=run_dir, **options) as run:
            commit_two_steps(run)
            lose(run_dir, 1)
            assert run.commit() == 2
            assert_exports(2, run_dir, tmp_path / "out")
            lose(run_dir, 2)
        assert_exports(2, run_dir, tmp_path / "out")
        with meshcut.open(job_on(3), run_dir=run_dir, allow_changes=frozenset({"mesh"}), **options) as run:
            assert run.call(lambda state: state["frozen"][-1]) == 99_999
            lose(run_dir, 2)
            run.commit()
            assert_exports(2, run_dir, tmp_path / "out")
            run.step()
        assert_exports(3, run_dir, tmp_path / "out")


@needs_etcd
def test_a_commit_that_was_mended_outlasts_the_loss_of_a_disk(tmp_path):
    address, secret = f"127.0.0.1:{free_ports(1)}", tmp_path / "secret"
    with TrialCluster(tmp_path, size=1) as etcd, contextlib.ExitStack() as stack:
        flags = "--coordinators", address, "--secret-file", secret, "--workers", 1, "--machine"
        for name in "ab":
            stack.enter_context(Command("agent", *flags, name, run_dir=tmp_path / name))
        log = commits.Etcd.of(list(etcd.members.endpoints), "run", secret)
        cluster = meshcut.Cluster(listen=address, workers=0, etcd=log, secret_file=secret)
        with meshcut.open(job_on(2), run_dir=tmp_path / "run", cluster=cluster) as run:
            commit_two_steps(run)
            for file in tmp_path.glob("?/shards/step-000000001*/rank-*"):
                file.unlink()
            assert run.commit() == 2
            shutil.rmtree(tmp_path / "a/shards")
            assert meshcut.export(tmp_path / "run", tmp_path / "out", secret=rpc.Secret.read(secret)) == 2
            assert np.array_equal(safetensors.numpy.load_file(tmp_path / "out")["frozen"], np.arange(100_000))


def train_with_a_restart_after_step_2(run_dir, observer=bool):
    def batch(step):
        return np.zeros(1 + (step >= 2), np.int32)

    job = dataclasses.replace(job_on(2), batch=batch, shape_changes=[2])
    assert meshcut.train(job, steps=3, run_dir=run_dir, commit_every=1, observers=[observer]).committed_step == 3


def test_a_restart_needs_no_room_for_reserves(bucket, proxy):
    proxy.fault = lambda method, path: "read only" if method in ("PUT", "POST") and "/reserve-" in path else None
    train_with_a_restart_after_step_2(bucket)
    assert "/reserve-" in str(proxy.requests)


def test_the_reserves_of_a_restart_give_up_their_room_before_the_next_save(tmp_path):
    reserves = {}

    def look(event):
        if event["event"] in ("shapes", "commit"):
            reserves[event["event"], event["step"]] = list(tmp_path.glob("shards/step-000000002*/reserve-*"))

    train_with_a_restart_after_step_2(tmp_path, look)
    assert reserves["shapes", 2] and not reserves["commit", 3]


def test_a_commit_that_cannot_be_mended_raises_and_keeps_the_state(tmp_path):
    with meshcut.open(job_on(1), run_dir=(run_dir := tmp_path / "run")) as run:
        commit_two_steps(run)
        flip_byte(next(run_dir.glob("shards/step-000000001*/*")), -1)
        shutil.rmtree(folder := next(run_dir.glob("shards/step-000000002*")))
        folder.symlink_to("nowhere")
        with pytest.raises(meshcut.MeshcutError, match="Could not save step 2"):
            run.commit()
        folder.unlink()
    assert_exports(2, run_dir, tmp_path / "out")


WAITING_BATCH = """
import os, time

def batch(n):
    while n == 30 and os.path.exists("wait"):
        time.sleep(0.05)
    return np.float32(1)
"""


@needs_etcd
def test_a_stop_of_all_machines_gives_a_new_reserve_its_copies_before_they_hand_over(tmp_path):
    batch = "lambda n: np.float32(time.sleep(0.1 if n != 4 else 600) or 1)"
    (job := tmp_path / "job.py").write_text("import time" + JOB.replace("lambda n: np.float32(1)", batch))
    address, shared = f"127.0.0.1:{free_ports(1)}", ("--secret-file", tmp_path / "secret", "--workers=1")
    with TrialCluster(tmp_path, size=1) as etcd, contextlib.ExitStack() as stack:
        flags = "--etcd", etcd.members.endpoints[0], "--listen", address, "--commit-every=1", "--machine=a", *shared
        run = stack.enter_context(train(tmp_path / "a", *flags, job=job, mesh="data=2", steps=60))
        agent = stack.enter_context(Command("agent", "--coordinators", address, *shared, run_dir=tmp_path / "b"))
        eventually(lambda: 4 in (event["step"] for event in run.events("commit")))
        for file in tmp_path.glob("?/shards/step-000000001*/rank-00000*"):
            file.unlink()
        for each in run, agent:
            each.process.terminate()
        assert run.result(143)["committed_step"] == 4
        assert {file.parts[-4] for file in tmp_path.glob("?/shards/*/reserve-*")} == {"a", "b"}


def test_a_base_that_is_lost_while_the_last_commit_waits_for_the_audit_is_written_again(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (job := tmp_path / "job.py").write_text(JOB.replace("lambda n: np.float32(1)", "batch") + WAITING_BATCH)
    with train(tmp_path / "run", job=job, mesh="data=1", steps=60) as run:
        run.result()
    (tmp_path / "wait").touch()
    (tmp_path / ".meshcutignore").write_text("wait")
    with train(run.run_dir, job=job, mesh="data=1", steps=62) as run:
        eventually(lambda: run.events("commit")[-1]["step"] == 62)
        lose(run.run_dir, commits.open_log(run.run_dir).latest.bases[0].step)
        (tmp_path / "wait").unlink()
        assert run.result()["committed_step"] == count_in(run.run_dir) == 62 and run.events("damaged")


@needs_etcd
def test_a_base_that_loses_every_copy_during_the_last_save_costs_only_that_save(tmp_path):
    (job := tmp_path / "job.py").write_text(JOB)
    (tmp_path / "sitecustomize.py").write_text(PURGE.format(step=6))
    options = {"job": job, "mesh": "data=1", "steps": 6, "prefix": ("env", f"PYTHONPATH={tmp_path}")}
    with TrialCluster(tmp_path, size=1) as cluster:
        flags = *cluster.settings(0).flags.split(), "--copies=1", "--secret-file", tmp_path / "secret"
        with train(tmp_path / "run", *flags, "--commit-every=2", **options) as run:
            assert run.result()["committed_step"] == 6 and run.events("save_failed") and not run.events("failure")
        assert count_in(run.run_dir) == 6
