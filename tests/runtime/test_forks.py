"""Forks, and resumes that add or drop leaves, through the real commands."""

import shutil

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

import meshcut
from meshcut import commits
from meshcut.runtime import Cluster, Training
from meshcut.runtime.launch.prepare import prepare_run
from meshcut.runtime.launch.request import Origin
from meshcut.runtime.launch.run_record import record_run
from tests.commits.etcd_cluster import TrialCluster
from tests.runtime.commands import eventually, files_of, train
from tests.support.ports import free_ports

pytestmark = pytest.mark.processes

JOB = """
import pathlib, time
import jax, jax.numpy as jnp, meshcut
from jax.sharding import PartitionSpec as P
from meshcut.data import TokenFiles

folder = pathlib.Path(__file__).parent

def build(mesh, rate="0.1", rows="4", extra="spare", width="6", gate=""):
    if gate and "PJRT_NPROC" not in __import__("os").environ:  # A batch loader may get here before the command.
        pathlib.Path(gate + ".reached").touch()
        while not pathlib.Path(gate).exists():
            time.sleep(0.05)
    tokens = TokenFiles(folder / "tokens.npy", int(rows), 2)

    def init(key):
        return {"w": jax.random.normal(key, (int(width), 5)), "key": key, extra: jnp.full(3, 100)}

    def step(state, batch):
        key, noise = jax.random.split(state["key"])
        w = state["w"] + float(rate) * jnp.sin(batch["inputs"]).mean() * jax.random.normal(noise, state["w"].shape)
        return {"w": w, "key": key, extra: state[extra] + 1}, {"firsts": batch["inputs"][:, 0]}

    return meshcut.Job(mesh, init, tokens, step, {"w": P("data")}, {"": P("data")})
"""


@pytest.fixture
def job(tmp_path):
    np.save(tmp_path / "tokens.npy", np.arange(4001, dtype=np.int32))
    (path := tmp_path / "job.py").write_text(JOB)
    return path


def run(job, name, steps, *flags, mesh="data=2"):
    with train(job.parent / name, *flags, steps=steps, mesh=mesh, job=job) as command:
        result = command.result()
        firsts = {each["step"]: each["metrics"]["firsts"] for each in command.events("step")}
        return result | {"firsts": firsts, "errors": command.errors}


def exported(job, name, step=None):
    meshcut.export(job.parent / name, file := job.parent / "state.safetensors", step)
    return load_file(file)


def prepare(job, name, steps=9, origin=None, allow=(), drop=(), **settings):
    origin = origin and Origin.parse(f"{job.parent}/{origin}")
    training = Training(
        job, {"data": 2}, steps, job.parent / name, settings, origin=origin, allow_changes={*allow}, drop_leaves=drop
    )
    return training, prepare_run(training, Cluster(), training.job_source, print)


def test_a_fork_goes_on_as_its_parent_did_changes_nothing_there_and_outlives_it(job):
    parent = run(job, "parent", 8, "--commit-every", 4, "--seed", 3)
    before, origin = files_of(job.parent / "parent"), f"{job.parent}/parent@4"
    assert sorted(run(job, "same", 6, "--fork-from", origin)["firsts"]) == [5, 6]
    assert run(job, "wider", 4, "--fork-from", origin, "--set", "rows=8", mesh="data=3")["committed_step"] == 4
    for name, message, how in [
        ("new", "begins at step 8", {"steps": 7, "origin": "parent"}),
        ("new", "steps that are kept: 8, 4", {"origin": "parent@5"}),
        ("new", "No step has been committed", {"origin": "nothing"}),
        ("new", "fork it with --allow-change state", {"origin": "parent", "extra": "other"}),
        ("new", r"w was float32\[6, ?5\]", {"origin": "parent", "width": "8", "allow": ["state"]}),
        ("parent", "is no fork", {"origin": "parent"}),
        ("same", "is a fork of .*parent@4", {"origin": "parent@8"}),
    ]:
        with pytest.raises(meshcut.BadInput, match=message):
            prepare(job, name, **how)
    np.testing.assert_equal(exported(job, "wider"), exported(job, "parent", 4))
    assert files_of(job.parent / "parent") == before and not (job.parent / "new").exists()

    shutil.rmtree(job.parent / "parent")
    assert run(job, "same", 8, "--fork-from", origin)["state_digest"] == parent["state_digest"]
    wider = run(job, "wider", 5, "--set", "rows=8", mesh="data=3")
    assert wider["firsts"] == {5: parent["firsts"][5] + parent["firsts"][6]}


def test_a_parent_that_is_training_keeps_the_commit_until_its_fork_has_saved_it(job):
    gate, parent_dir = job.parent / "gate", job.parent / "parent"
    with train(parent_dir, "--commit-every", 5, "--keep", 1, steps=10**9, mesh="data=2", job=job) as parent:
        parent.await_event("commit")
        flags = "--fork-from", parent_dir, "--set", f"gate={gate}", "--keep", 0
        with train(job.parent / "fork", *flags, steps=10**9, mesh="data=2", job=job) as fork:
            eventually(gate.with_suffix(".reached").exists)
            later = commits.open_log(parent_dir).latest.step + 50
            eventually(lambda: commits.open_log(parent_dir).latest.step > later)
            gate.touch()
            first = fork.await_event("commit")
            eventually(lambda: all(save.step != first["step"] for save in commits.Shards(parent_dir).saves()))
        assert first["step"] < later
        assert first["digest"] in [each["digest"] for each in parent.events("commit") if each["step"] == first["step"]]


def test_a_fork_that_is_killed_before_its_first_commit_begins_afresh_only_if_it_is_told_where(job):
    def train_parent(steps, seed=0):
        meshcut.train(job, mesh={"data": 2}, steps=steps, run_dir=job.parent / "parent", seed=seed, keep=1)

    def assert_begins_afresh_at(step):
        with pytest.raises(meshcut.BadInput, match="ended before its first commit"):
            prepare(job, "fork")
        training, prepared = prepare(job, "fork", origin="parent")
        assert record_run(training, Cluster(), prepared).run.parent.save.step == step

    train_parent(1)
    training, prepared = prepare(job, "fork", origin="parent")
    record_run(training, Cluster(), prepared)
    train_parent(2)
    assert_begins_afresh_at(2)
    shutil.rmtree(job.parent / "parent")
    with pytest.raises(meshcut.BadInput, match="ended before its first commit"):
        prepare(job, "fork")
    train_parent(2, seed=1)
    assert_begins_afresh_at(2)
    training, standby = prepare(job, "fork", origin="parent", rate="0.2")
    assert run(job, "fork", 2)["state_digest"] == commits.open_log(job.parent / "parent").latest.digest
    assert record_run(training, Cluster(), standby) is None, "the first commit came while that command compiled"


def test_new_leaves_come_from_init_and_dropped_ones_are_listed(job):
    run(job, "parent", 6, "--commit-every", 3)
    wanted = exported(job, "parent")
    wanted["average"] = wanted.pop("spare") - 3
    with pytest.raises(meshcut.BadInput, match=r"(?s)dropped: spare.*--allow-change state\."):
        prepare(job, "parent", extra="average")

    # The fork's first command ends before it has saved anything, and the next one leaves the flags out.
    with pytest.raises(meshcut.BadInput, match=r"spare would be dropped.*average would start untrained"):
        prepare(job, "fork", origin="parent@3", allow=["state"], extra="average")
    training, prepared = prepare(job, "fork", origin="parent@3", allow=["state"], drop="spare", extra="average")
    record_run(training, Cluster(), prepared)
    forked = run(job, "fork", 6, "--set", "extra=average")
    np.testing.assert_equal(exported(job, "fork"), wanted)
    assert "from `init`: average; dropped: spare" in forked["errors"]

    resumed = run(
        job,
        "parent",
        6,
        "--set",
        "extra=average",
        "--from-step",
        3,
        "--allow-change",
        "state",
        "--drop-leaves",
        "spare",
    )
    assert resumed["state_digest"] == forked["state_digest"] and "spare" in exported(job, "parent", 3)


def test_the_weights_of_a_new_leaf_may_be_gone_once_it_is_committed(job):
    run(job, "run", 1)
    save_file({"average": np.int32([1, 2, 3])}, weights := job.parent / "average.safetensors")
    flags = "--set", "extra=average", "--allow-change", "state", "--init-from", weights
    run(job, "run", 2, *flags)
    weights.unlink()
    run(job, "run", 3, *flags)
    assert exported(job, "run")["average"].tolist() == [3, 4, 5]


@pytest.mark.needs("etcd")
def test_a_fork_of_shards_that_no_machine_offers_ends_and_says_what_to_do(job):
    with TrialCluster(job.parent / "etcd", size=1) as etcd:
        secret = "--secret-file", etcd.secret_file
        local = "--etcd", etcd.members.endpoints[0], "--copies", 1, "--listen", f"127.0.0.1:{free_ports(1)}"
        run(job, "parent", 1, *secret, *local, "--workers", 2)
        next((job.parent / "parent").rglob("rank-00001.*")).unlink()
        with train(job.parent / "fork", *secret, "--fork-from", job.parent / "parent", mesh="data=2", job=job) as fork:
            assert "`meshcut serve`" in fork.refusal(1)
    assert not (job.parent / "fork").exists()


def test_the_first_steps_of_a_new_leaf_can_be_replayed(job):
    run(job, "run", 1)
    run(job, "run", 2, "--set", "extra=average", "--allow-change", "state", "--drop-leaves", "spare")
    assert meshcut.replay(job, job.parent / "run").passed
