"""Batches of any shape, in any order. The workers keep their state, and load a function for each new one."""

import dataclasses
import signal
from pathlib import Path

import jax
import jax.numpy as jnp
import msgspec
import numpy as np
import psutil
import pytest

import meshcut
from meshcut.backends import additions
from meshcut.commits import open_log, read_saved
from meshcut.compiler.additions import compile_addition
from meshcut.hardware.target import Target, WorkCosts
from meshcut.runtime import read_events
from tests.runtime.commands import eventually, train
from tests.runtime.ragged_job import build
from tests.runtime.test_accelerator_workers import rehearse
from tests.runtime.test_resizing import Machines

JOB, MESH = Path(__file__).with_name("ragged_job.py"), {"data": 2, "model": 2}


def events(run_dir, name):
    return [event for event in read_events(run_dir) if event["event"] == name]


def on_one_device(job, steps):
    state, metrics = job.init(jax.random.key(0)), []
    for number in range(steps):
        state, found = jax.jit(job.step)(state, job.batch(number))
        metrics.append(found["rows"].tolist())
    return state, metrics


@pytest.mark.parametrize("flags", [(), ("--engine", "jax"), ("--microbatches", 3)], ids=str)
def test_a_run_equals_one_device_and_restarts_nothing(tmp_path, flags):
    job = build(MESH)
    state, metrics = on_one_device(job, 10)
    with train(tmp_path, "--eval-every", 10, "--json", *flags, steps=10, job=JOB) as command:
        result = command.result()
    assert [event["metrics"]["rows"] for event in events(tmp_path, "step")] == metrics
    batches = job.evaluations["valid"].data
    total = sum(int(state["table"][each["ids"]].sum()) for each in batches)
    wanted = {"valid/total": total, "valid/tokens": sum(each["ids"].size for each in batches)}
    assert result["evaluation"] == wanted and not result["failures"]
    assert len(events(tmp_path, "worker_started")) == 4 and len(events(tmp_path, "resume")) <= 1
    compiled = events(tmp_path, "shapes_compiled")
    assert [each["function"] for each in compiled].count("step") == 3
    assert (
        result["measured_process_bytes"] <= result["process_bytes"] == max(each["process_bytes"] for each in compiled)
    )
    assert all(each["memory_bytes"] <= (each["process_bytes"] or np.inf) for each in events(tmp_path, "usage"))
    assert result["measured_sent_bytes"] <= result["sent_bytes"] or "jax" in flags


def test_floats_have_the_same_digest_through_a_kill_and_a_resume(tmp_path):
    flags = "--set", "dtype=float32", "--commit-every", 5, "--json"
    with train(tmp_path / "plain", *flags, steps=400, job=JOB) as command:
        wanted = command.result()["state_digest"]
    with train(tmp_path / "run", *flags, steps=206, job=JOB) as command:
        command.await_event("shapes_compiled")
        psutil.Process(command.pid("worker_started", rank=1)).send_signal(signal.SIGKILL)
        assert command.result()["failures"]
    with train(tmp_path / "run", *flags, steps=400, job=JOB) as command:
        assert command.result()["state_digest"] == wanted


def test_a_resume_refuses_a_step_that_has_changed_only_for_a_later_shape(tmp_path):
    tmp_path, fork = tmp_path / "run", tmp_path / "fork"

    def command(steps, *flags):
        return train(tmp_path, *flags, steps=steps, mesh="data=1,model=1", job=JOB)

    for steps in (3, 4):
        with command(steps) as run:
            run.result()
    with command(9, "--set", "modulus=5") as run:
        assert "program: the step is not that of the run for a batch with ids [6, 4]" in run.refusal()
    with train(fork, "--fork-from", tmp_path, "--set", "modulus=5", steps=9, mesh="data=1,model=1", job=JOB) as run:
        assert run.result()["committed_step"] == 9
    for mesh in ("data=1,model=1", "data=2,model=1"):
        with train(tmp_path, "--set", "modulus=5", "--allow-change", "mesh", steps=9, mesh=mesh, job=JOB) as run:
            assert "program: the step is not that of the run for " in run.refusal()
    with command(9, "--set", "modulus=5", "--allow-change", "state") as run:
        assert "program: the step is not that of the run for " in run.refusal()
    with command(5, "--set", "modulus=5", "--allow-change", "program") as run:
        run.result()
    with command(6, "--set", "modulus=5") as run:
        run.result()
    with train(
        tmp_path, "--set", "modulus=5", "--allow-change", "mesh", steps=7, mesh="data=2,model=1", job=JOB
    ) as run:
        run.result()


def test_a_change_of_mesh_that_ended_before_its_first_commit_may_be_given_again(tmp_path):
    def take_steps(data, *numbers):
        job = build({"data": data, "model": 1})
        with meshcut.open(job, run_dir=tmp_path, allow_changes=["mesh"]) as run:
            for number in numbers:
                run.step(job.batch(number))
        return open_log(tmp_path)

    take_steps(1, 0, 1)
    log = take_steps(2)
    assert log.run.schema.mesh.size == 2 and log.latest.data.steps
    assert take_steps(2, 1).latest.step == 3


def test_a_run_is_not_told_to_plan_again_because_a_release_has_other_costs(tmp_path, monkeypatch, capfd, caplog):
    def take_steps(steps):
        job = build({"data": 1, "model": 1}, lengths=1)
        meshcut.train(job, steps=steps, run_dir=tmp_path, workers_per_machine=1)

    earlier = dataclasses.replace(Target.for_machines(1), work_costs=WorkCosts(exact_attention=9))
    with monkeypatch.context() as meanwhile:
        meanwhile.setattr(Target, "for_machines", lambda _: earlier)
        take_steps(1)
    assert open_log(tmp_path).run.target.work_costs == earlier.work_costs
    take_steps(2)
    assert "keeps the plan" not in capfd.readouterr().err + caplog.text


AFTER_A_DECLARED_CHANGE = """
import numpy as np, meshcut
def build(mesh, scale="1"):
    batch = lambda n: np.ones((2 if n < 2 else 4, 16 if n % 4 == 3 else 8), np.int32)
    step = lambda total, x: (total + x.sum() * (int(scale) if x.shape[1] > 8 else 1), {})
    return meshcut.Job(mesh, lambda key: np.int32(0), batch, step, shape_changes=(2,))
"""


def test_a_resume_compares_the_shapes_that_came_after_a_declared_change(tmp_path):
    (job := tmp_path / "job" / "job.py").parent.mkdir()
    job.write_text(AFTER_A_DECLARED_CHANGE)
    with train(tmp_path / "run", steps=5, mesh="data=1", job=job) as run:
        run.result()
    with train(tmp_path / "run", "--set", "scale=100", steps=9, mesh="data=1", job=job) as run:
        assert "program: the step is not that of the run for a batch with the array [4, 16]" in run.refusal()
    with train(tmp_path / "run", "--set", "scale=01", steps=9, mesh="data=1", job=job) as run:
        assert run.result()["committed_step"] == 9


def test_a_shape_that_gets_another_plan_after_a_resume_is_refused_until_that_is_allowed(tmp_path, monkeypatch):
    def take_a_step(**options):
        with meshcut.open(job := build({"data": 1, "model": 1}), run_dir=tmp_path, **options) as run:
            run.step(job.batch(0)), run.step(job.batch(1))

    def of_another_release(*arguments):
        found = compile_addition(*arguments)
        return found._replace(addition=msgspec.structs.replace(found.addition, program_hash="another"))

    take_a_step()
    monkeypatch.setattr("meshcut.runtime.launch.additions.compile_addition", of_another_release)
    with pytest.raises(meshcut.BadInput, match=r"another plan .* --allow-change plan"):
        take_a_step()
    take_a_step(allow_changes=["plan"])
    take_a_step()
    monkeypatch.undo()
    with pytest.raises(meshcut.BadInput, match="another plan"):
        take_a_step()


def test_a_loop_is_refused_such_a_step_when_its_shape_comes_again(tmp_path):
    mesh = {"data": 1, "model": 1}
    with meshcut.open(job := build(mesh), run_dir=tmp_path) as run:
        for number in (0, 2, 1):
            run.step(job.batch(number))
    with meshcut.open(build(mesh, modulus=5), run_dir=tmp_path) as run:
        run.step(job.batch(1))
        with pytest.raises(meshcut.BadInput, match="not what it was for these shapes"):
            run.step(job.batch(2))


def test_a_new_shape_does_not_get_a_constant_that_has_changed_since_the_start(tmp_path):
    gain = [2]
    job = meshcut.Job({"a": 1}, lambda key: 0.0, lambda _: np.ones(2), lambda s, x: (s + gain[0] * x.sum(), {}))
    with meshcut.open(job, run_dir=tmp_path) as run:
        run.step(np.ones(3))
        gain[0] = 30
        with pytest.raises(meshcut.BadInput, match="no longer computes what was compiled"):
            run.step(np.ones(4))


def test_a_variable_that_only_later_shapes_read_is_taken_as_jax_jit_takes_it(tmp_path):
    gain = [2]

    def step(total, x):
        total += (gain[0] if len(x) > 2 else 1) * x.sum()
        return total, {"total": total}

    on_one_device, total = jax.jit(step), np.float32(0)
    job = meshcut.Job({"a": 1}, lambda key: np.float32(0), lambda _: np.ones(2), step)
    with meshcut.open(job, run_dir=tmp_path) as run:
        for length in (2, 3, 4, 3, 5):
            total, _ = on_one_device(total, np.ones(length))
            assert run.step(np.ones(length))["total"] == total
            gain[0] += 10


def test_a_resume_under_another_cap_has_the_same_bits(tmp_path):
    def loss(weights, x):
        for each in weights:
            x = jnp.tanh(x @ each)
        return (x**2).mean()

    def batch(number):
        return np.random.default_rng(number).normal(size=(48, 256 if number % 2 else 16, 128)).astype(np.float32)

    def init(key):
        return list(jax.random.normal(key, (3, 128, 128)) / 11)

    def step(weights, x):
        return jax.tree.map(jnp.subtract, weights, jax.grad(loss)(weights, x)), {}

    def digest(name, steps, memory, **more):
        job = meshcut.Job({"data": 2}, init, batch, step, batch_rules={"": jax.P("data")})
        return meshcut.train(job, steps=steps, run_dir=tmp_path / name, memory=memory, **more).state_digest

    digest("capped", 2, "24MB")
    digest("free", 2, None)
    assert digest("capped", 4, None) == digest("undisturbed", 4, "24MB")
    with pytest.raises(meshcut.MeshcutError, match="Raise it, or add --allow-change plan"):
        digest("free", 4, "24MB")
    with pytest.raises(meshcut.MeshcutError, match="does not fit"):
        digest("raised", 2, "6MB")
    digest("raised", 2, "24MB")
    forked = digest("fork", 4, None, fork_from=f"{tmp_path}/raised")
    assert digest("raised", 4, None) == forked


def test_an_accelerators_workers_load_new_shapes_too(tmp_path):
    with rehearse(tmp_path, "--eval-every", 10, steps=10, job=JOB) as command:
        assert not command.result()["failures"]
    assert [event["metrics"]["rows"] for event in events(tmp_path, "step")] == on_one_device(build(MESH), 10)[1]


def test_a_run_that_has_shrunk_compiles_its_shapes_for_the_smaller_mesh(tmp_path):
    with Machines(tmp_path, "data=3,model=1", "--min-workers", 2, "--shrink-after", 1) as machines:
        machines.start(0, 1, 2)
        machines.train(steps=10**6, job=JOB).await_event("commit")
        machines.agents[2].process.kill()
        machines.await_commit_on(2)
        steps = machines.stop()["committed_step"]
    with read_saved(tmp_path / "run") as saved:
        assert np.array_equal(saved.read_whole("table"), on_one_device(build(MESH), steps)[0]["table"])


def test_a_run_that_has_shrunk_waits_for_machines_at_a_shape_that_needs_them(tmp_path):
    (job := tmp_path / "job" / "job.py").parent.mkdir()
    job.write_text(
        "import time, jax, numpy as np, meshcut\n"
        "def build(mesh, hurry):\n"
        "    batch = lambda n: time.sleep(0.1) or np.ones((8, 400_000 if n % 10 == 9 else 8), np.int32)\n"
        "    step = lambda total, x: (total + x.sum(), {})\n"
        "    return meshcut.Job(mesh, lambda key: np.int32(0), batch, step, batch_rules={'': jax.P('data')})\n"
    )
    with Machines(tmp_path, "data=2", "--min-workers", 1, "--shrink-after", 1, "--memory", "30MB") as machines:
        machines.start(0, 1)
        (run := machines.train("--eval-every", "never", steps=10**6, job=job)).await_event("shapes_compiled")
        machines.agents[1].kill_all()
        eventually(lambda: any("No smaller mesh" in each["reason"] for each in run.events("waiting")))
        assert "mesh" in [each["cause"] for each in run.events("failure")]
        machines.start(1)
        machines.await_commit_on(2)


def test_a_shape_that_cannot_fit_ends_the_run_after_a_commit_of_the_step_before(tmp_path):
    with train(tmp_path, "--set", "huge_at=4", "--memory", "12MB", "--commit-every", 100, steps=9, job=JOB) as command:
        assert command.wait() == 1
        assert "step 5: With ids [2048, 2048]: This step does not fit" in command.errors
    assert events(tmp_path, "commit")[-1]["step"] == 4 and len(events(tmp_path, "failure")) == 1


def test_a_job_object_takes_new_shapes_and_passes_its_check(tmp_path):
    job = build(MESH, lengths=2)
    assert meshcut.train(job, steps=3, run_dir=tmp_path).metrics["rows"] == on_one_device(job, 3)[1][-1]
    assert meshcut.check(job, steps=2, force_rewrites=False)


def test_a_loop_has_more_functions_than_fit_together_and_survives_a_kill(tmp_path):
    job, constants = build({"data": 2, "model": 1}), [np.full(1 << 20, each, np.int32) for each in range(3)]
    functions = [jax.jit(lambda state, at, table=each: state["seen"] + jnp.take(table, at)) for each in constants]
    state = job.init(jax.random.key(0))
    with meshcut.open(job, run_dir=tmp_path, memory=14 << 20, commit_every=100) as run:
        with pytest.raises(meshcut.DoesNotFit, match=r"With ids \[2048, 2048\]"):
            run.step({"ids": np.zeros((2048, 2048), np.int32)})
        for number in range(8):
            assert run.call(functions[number % 3], 5) == state["seen"] + number % 3
            state, metrics = jax.jit(job.step)(state, job.batch(number))
            np.testing.assert_array_equal(run.step(job.batch(number))["rows"], metrics["rows"])
            if number == 5:
                assert len(events(tmp_path, "worker_started")) == 2 and not events(tmp_path, "commit")
                psutil.Process(events(tmp_path, "worker_started")[0]["pid"]).kill()
    assert run.result.failures == 1 and run.peak_bytes <= 14 << 20
    assert run.result.measured_process_bytes <= run.process_bytes


def test_a_static_field_that_comes_with_other_shapes_is_not_ignored(tmp_path):
    @jax.tree_util.register_static
    class Scale(int):
        pass

    def step(state, batch):
        return state + batch[0].sum() * int(batch[1]), {}

    job = meshcut.Job({"a": 1}, lambda key: jnp.float32(0), lambda n: (np.ones(1, np.float32), Scale(1)), step)
    with meshcut.open(job, run_dir=tmp_path) as run:
        run.step((np.ones(2, np.float32), Scale(1)))
        with pytest.raises(meshcut.BadInput, match="compute something else"):
            run.step((np.ones(3, np.float32), Scale(2)))


@pytest.mark.parametrize("shapes", [[(4, 96), (), (0,)], [()], [(3,)]])
def test_a_name_gives_back_its_shapes(shapes):
    assert additions.shapes_in(additions.name_with_shapes("evaluate/a", shapes)) == shapes
