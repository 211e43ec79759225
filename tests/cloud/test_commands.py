"""Runs in a bucket, through the real commands."""

import json
import time

import numpy as np
import pytest
from safetensors.numpy import load_file

from checker.lab.bucket import KEY_ID, SECRET_KEY
from meshcut.storage.cloud.bucket import Bucket
from tests.commits.support import meshcut
from tests.runtime import frozen_job
from tests.runtime.commands import JOB, STEPS, Command, eventually, train
from tests.runtime.conftest import hurry, slowly, undisturbed  # noqa: F401
from tests.support.ports import free_ports

LARGE_JOB = """
import jax.numpy as jnp
from jax.sharding import PartitionSpec as P
import meshcut
from meshcut.data import TokenFiles

def build(mesh, tokens):
    init = lambda key: {"w": jnp.ones((4000, 8001))}
    step = lambda state, batch: ({"w": state["w"] + batch["inputs"].sum()}, {})
    return meshcut.Job(mesh, init, TokenFiles(tokens, 4, 8, dtype="uint16"), step, state_rules={"w": P(None, "x")})
"""


def test_a_run_outlasts_its_stores_faults_and_the_loss_of_every_machine(bucket, proxy, tmp_path, monkeypatch, request):
    def start(number):
        (disk := tmp_path / f"machines-{number}").mkdir()
        monkeypatch.setenv("TMPDIR", str(disk))
        monkeypatch.setenv("XDG_CACHE_HOME", str(disk))
        address, flags = f"127.0.0.1:{free_ports(1)}", ("--secret-file", disk / "secret", "--workers", 2)
        run = train(bucket, *request.getfixturevalue("slowly"), "--listen", address, *flags, "--machine", f"a{number}")
        eventually((disk / "secret").exists)
        return run, Command("agent", "--coordinators", address, *flags, "--machine", f"b{number}", run_dir=bucket)

    run, agent = start(0)
    with run, agent:
        run.await_event("commit")
        with train(bucket) as rival:
            assert "is in use" in rival.refusal()
        for fault in ("throttle", "lose", "read only"):
            proxy.fail(fault)
            time.sleep(3)
        proxy.fail(None)
        committed = run.await_event("commit", time.time())["step"]
        assert not run.events("abort")
    request.getfixturevalue("hurry").touch()
    run, agent = start(1)
    with run, agent:
        assert run.result()["state_digest"] == request.getfixturevalue("undisturbed")["state_digest"]
        assert agent.wait() == 0 and run.events("resume")[-1]["step"] >= committed
        commits = [event["step"] for event in run.events("commit")]
        assert commits == sorted(set(commits)) and commits[-1] == STEPS
        assert {event["host"] for event in run.events("worker_started")} == {"a0", "b0", "a1", "b1"}
    status = json.loads(meshcut("status", bucket, "--json").splitlines()[-1])
    assert (status["live"], status["committed_step"], status["step"]) == (False, STEPS, STEPS)
    stored = b"".join(Bucket(bucket).get(name)[0] for name in Bucket(bucket).walk())
    secrets = KEY_ID.encode(), SECRET_KEY.encode(), (tmp_path / "machines-1/secret").read_bytes().strip()
    assert not any(secret in stored for secret in secrets) and not list(tmp_path.glob("machines-1/meshcut-*"))


def test_workers_stay_within_their_bound_as_they_save_restore_and_load_weights(bucket, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    (job := tmp_path / "job.py").write_text(LARGE_JOB)
    Bucket(bucket).write("tokens.bin", np.full(999, 2, np.uint16).tobytes())
    weights, digests = f"{bucket}/w.safetensors", []
    for name, steps, *flags in ("a", 1), ("a", 2), ("b", 1, "--init-from", weights):
        flags += "--set", f"tokens={bucket}/tokens.bin"
        with train(f"{bucket}/{name}", *flags, steps=steps, mesh="x=2", job=job) as run:
            result = run.result()
        assert result["measured_process_bytes"] <= result["process_bytes"]
        if not digests:
            meshcut("export", f"{bucket}/a", weights)
        digests.append(result["state_digest"])
    assert digests[0] != digests[1] == digests[2] and not (tmp_path / "s3:").exists()


@pytest.mark.usefixtures("bucket")
def test_a_store_that_never_answers_fails_the_command_within_a_minute(proxy):
    proxy.fail("silent")
    began_at = time.monotonic()
    said = meshcut("train", JOB, "--mesh", "data=1,model=1", "--steps", 1, "--run-dir", "s3://lab/run", exit_code=2)
    assert "does not answer" in said and time.monotonic() - began_at < 60


def test_frozen_weights_are_uploaded_once_even_across_a_resume(bucket, tmp_path):
    for steps in (3, 6):
        meshcut(
            "train",
            frozen_job.__file__,
            "--mesh=model=2",
            "--commit-every=1",
            "--keep=1",
            "--steps",
            steps,
            "--run-dir",
            bucket,
        )
    sizes = {name: found.size for name, found in Bucket(bucket).walk("shards").items() if name.startswith("step-")}
    assert {name[:14] for name in sizes} == {"step-000000001", "step-000000006"} and sum(sizes.values()) < 8.1e6
    meshcut("export", bucket, tmp_path / "out")
    frozen_job.assert_is_state_after(6, load_file(tmp_path / "out"))
