"""Export, status, real data and local disks, through the real commands."""

import contextlib
import shutil
import socket
import subprocess
import sys
import time

import numpy as np
import pytest
from safetensors.numpy import load_file

from meshcut import commits, rpc
from meshcut.commits.etcd.client import EtcdCluster, refuse_if_open
from meshcut.commits.replication.noted_address import remember_address
from tests.commits.support import flip_byte, meshcut, meshcut_json
from tests.runtime.commands import JOB, STEPS, Command, eventually, train
from tests.support.needs import needs_etcd
from tests.support.ports import free_ports

pytestmark = pytest.mark.processes

TOKENS_JOB = """
import os
import jax.numpy as jnp
from jax.sharding import PartitionSpec as P
import meshcut
from meshcut.data import Rows, TokenFiles

def build(mesh, corpus, witness):
    tokens = TokenFiles(corpus, batch_size=4, length=5)

    def batch(step):
        def row(number):
            with open(os.path.join(witness, str(os.getpid())), "a") as file:
                file.write(str(number))
            return tokens(step)["inputs"][number]

        return Rows((4, 5), "int32", row, same_everywhere=True)

    def step(state, inputs):
        return {"seen": state["seen"] + jnp.bincount(inputs.ravel(), length=200)}, {}

    return meshcut.Job(mesh, lambda key: {"seen": jnp.zeros(200, "int32")}, batch, step, {}, {"": P("data")})
"""


@contextlib.contextmanager
def background(*arguments):
    with subprocess.Popen(
        [sys.executable, "-m", "meshcut.cli", *map(str, arguments)], stdout=subprocess.PIPE
    ) as process:
        try:
            yield process.stdout.readline().decode().split()[-1]
        finally:
            process.kill()


def test_serve_waits_for_the_port_of_an_agent_that_has_yet_to_exit(tmp_path):
    (secret := tmp_path / "secret").write_text(32 * "ab")
    secret.chmod(0o600)
    with socket.create_server(("127.0.0.1", free_ports(1))) as agent:
        remember_address(tmp_path, rpc.Address(*agent.getsockname()))
        command = [sys.executable, "-m", "meshcut.cli", "serve", tmp_path, "--secret-file", secret]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as server:
            try:
                assert "Waiting" in server.stdout.readline()
                agent.close()
                assert "Serving" in server.stdout.readline()
            finally:
                server.kill()


def test_export_and_status_of_a_run_that_is_then_damaged(tmp_path):
    run_dir, out = tmp_path / "run", tmp_path / "out.safetensors"
    assert "No step has been committed" in meshcut("export", run_dir, out, exit_code=2)
    assert "There is no run" in meshcut("status", run_dir, exit_code=2)
    with train(run_dir, "--commit-every", 10, "--keep", 2, steps=30) as run:
        digest = run.result()["state_digest"]
    assert f"step 30, digest {digest}" in meshcut("status", run_dir)
    meshcut("export", run_dir, out)
    state = load_file(out)
    assert (state["count"], state["key"].dtype, state["weights/up"].shape) == (30, np.uint32, (10, 50))
    assert "kept: 30, 20" in meshcut("export", run_dir, out, "--step", 10, exit_code=2)

    shard = max(run_dir.glob("shards/*/*"))
    flip_byte(shard, -1)
    assert str(shard) in meshcut("export", run_dir, out, exit_code=1)
    flip_byte(max(run_dir.glob("log/*/*")), 30)
    assert "commit log is damaged" in meshcut("export", run_dir, out, exit_code=1)
    assert meshcut_json("status", run_dir, exit_code=1)["kept_steps"] == [10, 20]
    assert load_file(out)["count"] == 30
    meshcut("export", run_dir, out, "--step", 20)
    assert load_file(out)["count"] == 20


def test_a_run_goes_on_from_an_orbax_export_within_its_memory_bound(tmp_path):
    pytest.importorskip("tensorstore")
    with train(tmp_path / "first", steps=5) as run:
        digest = run.result()["state_digest"]
    meshcut("export", tmp_path / "first", tmp_path / "orbax", "--orbax")
    with train(tmp_path / "second", "--init-from", tmp_path / "orbax", "--seed", 9, steps=0) as run:
        result = run.result()
    assert result["state_digest"] == digest
    assert result["measured_process_bytes"] <= result["process_bytes"]


def test_exports_during_a_run_that_commits_every_step_are_whole_steps(tmp_path):
    hurry, counts = tmp_path / "hurry", []
    with train(tmp_path / "run", "--set", f"hurry={hurry}", "--commit-every", 1, "--keep", 1) as run:
        run.await_event("commit")
        for _ in range(3):
            meshcut("export", run.run_dir, tmp_path / "live")
            counts.append(int(load_file(tmp_path / "live")["count"]))
    with train(tmp_path / "again", steps=counts[-1]) as run:
        run.result()
    meshcut("export", run.run_dir, tmp_path / "again.safetensors")
    assert (tmp_path / "live").read_bytes() == (tmp_path / "again.safetensors").read_bytes()


def test_token_files_resume_at_the_right_batch_and_each_machine_loads_its_own_rows(tmp_path):
    (tmp_path / "job.py").write_text(TOKENS_JOB)
    (tmp_path / "witness").mkdir()
    np.save(tmp_path / "corpus.npy", np.arange(201))
    address = f"127.0.0.1:{free_ports(1)}"
    rpc.Secret.read_or_create(tmp_path / "secret")
    common = ("--coordinators", address, "--secret-file", tmp_path / "secret", "--workers", 1)
    settings = ("--set", f"corpus={tmp_path}/corpus.npy", "--set", f"witness={tmp_path}/witness")
    for steps in (3, 10):
        with (
            Command("agent", *common, "--machine", "other", run_dir=tmp_path / "run"),
            train(
                tmp_path / "run",
                *common,
                *settings,
                "--listen",
                address,
                job=tmp_path / "job.py",
                mesh="data=2",
                steps=steps,
            ) as run,
        ):
            run.result()
    meshcut("export", tmp_path / "run", tmp_path / "out")
    assert (load_file(tmp_path / "out")["seen"] == 1).all()
    loaded = sorted(path.read_text() for path in (tmp_path / "witness").iterdir())
    # Every process first loads row 0 of batch(0), to identify the data, and a command does so twice. The one that
    # resumes then identifies it for the commit, and loads the first batch and the last. The rest are its recheckers.
    commands, loaders = ("0", "0" + "0" + "0123" * 2), ("01" * 3, "01" * 7, "23" * 3, "23" * 7)
    for rows in (*commands, *loaders):
        loaded.remove("0" + rows)
    assert len(loaded) <= 2 and sum(rows.count("0123") for rows in loaded) >= 3


@needs_etcd
def test_the_documented_commands_found_a_cluster_with_tls_and_bring_back_a_wiped_member(tmp_path):
    first, tls = free_ports(6), tmp_path / "tls"
    members = [f"127.0.0.1:{first + port}" for port in (0, 2, 4)]
    common = ("--members", ",".join(members), "--tls", tls)
    meshcut("etcd", tmp_path, *common, "--make-tls")

    def member(index, *flags):
        return background("etcd", tmp_path / str(index), *common, "--me", members[index], *flags)

    def log_at(index):
        etcd = commits.Etcd.of([members[index]], "run", tls)
        EtcdCluster(etcd, retry_for_s=120).call("/kv/range", {"key": "AA=="})
        refuse_if_open(etcd)
        return commits.open_log(tmp_path / "run", etcd)

    with member(0, "--new"), member(1, "--new"):
        with member(2, "--new"):
            log_at(2).begin_generation("before the loss")
        shutil.rmtree(tmp_path / "2")
        with member(2):
            assert log_at(2).leader == "before the loss"


@needs_etcd
def test_a_member_that_finds_itself_removed_rejoins(tmp_path):
    first = free_ports(6)
    members = [f"127.0.0.1:{first + port}" for port in (0, 2, 4)]
    rpc.Secret.read_or_create(secret := tmp_path / "secret")
    others, third = (
        EtcdCluster(commits.Etcd.of(some, "", secret), retry_for_s=120) for some in (members[:2], members[2:])
    )

    def third_ids():
        listed = others.call("/cluster/member/list", {}).members
        return [member.id for member in listed if member.client_urls == [f"https://{members[2]}"]]

    with contextlib.ExitStack() as stack:
        for index, me in enumerate(members):
            flags = "--members", ",".join(members), "--me", me, "--new", "--secret-file", secret
            stack.enter_context(background("etcd", tmp_path / str(index), *flags))
        eventually(third_ids)
        (removed,) = third_ids()
        others.call("/cluster/member/remove", {"ID": removed})
        eventually(lambda: third_ids() not in ([], [removed]))
        third.call("/kv/range", {"key": "AA=="})


@needs_etcd
def test_local_disks_survive_an_empty_disk_and_are_exported_during_and_after_the_run(tmp_path):
    first, secret, hurry = free_ports(7), tmp_path / "secret", tmp_path / "hurry"
    members, address = ",".join(f"127.0.0.1:{first + port}" for port in (0, 2, 4)), f"127.0.0.1:{first + 6}"
    rpc.Secret.read_or_create(secret)
    common = ("--coordinators", address, "--secret-file", secret)
    with contextlib.ExitStack() as stack:

        def agent(name):
            return stack.enter_context(
                Command("agent", *common, "--workers", 2, "--machine", name, run_dir=tmp_path / name)
            )

        stack.enter_context(background("etcd", tmp_path / "etcd", "--members", members, "--secret-file", secret))
        etcd = commits.Etcd.of(members.split(","), "", secret)
        EtcdCluster(etcd, retry_for_s=120).call("/kv/range", {"key": "AA=="})
        machines = [agent("a"), agent("b")]
        options = ("--listen", address, "--workers", 0, "--etcd", members, "--keep", 0, "--commit-every", 10)
        run = stack.enter_context(train(tmp_path / "run", *common, *options, "--set", f"hurry={hurry}"))
        eventually(lambda: len(run.events("commit")) >= 2)
        assert "--secret-file" in meshcut("export", run.run_dir, tmp_path / "out", exit_code=2)
        meshcut("export", run.run_dir, tmp_path / "during", "--secret-file", secret, "--step", 10)

        reported, emptied_at = run.events("commit")[-1]["step"], time.time()
        machines[1].kill_all()
        shutil.rmtree(tmp_path / "b")
        agent("b")
        assert run.await_event("resume", emptied_at)["step"] >= reported >= 20
        eventually(lambda: len(list(tmp_path.glob("b/shards/step-000000010.*/rank*"))) == 4)
        hurry.touch()
        digest = run.result()["state_digest"]

        shutil.rmtree(tmp_path / "a")
        server = stack.enter_context(background("serve", tmp_path / "b", "--secret-file", secret, "--listen", ":0"))
        meshcut("export", run.run_dir, tmp_path / "after", "--secret-file", secret, "--from", server, "--step", 10)
        assert (tmp_path / "during").read_bytes() == (tmp_path / "after").read_bytes()

        assert "meshcut serve" in meshcut("export", run.run_dir, tmp_path / "no", "--secret-file", secret, exit_code=1)
        stack.enter_context(background("serve", tmp_path / "b", "--secret-file", secret))
        meshcut("export", run.run_dir, tmp_path / "by-log", "--secret-file", secret, "--step", 10)
        assert (tmp_path / "during").read_bytes() == (tmp_path / "by-log").read_bytes()
    direct = meshcut_json("train", JOB, "--mesh", "data=2,model=2", "--steps", STEPS, "--run-dir", tmp_path / "direct")
    assert direct["state_digest"] == digest
