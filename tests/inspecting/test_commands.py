"""Evaluation, prints, checks and replays, through the real commands."""

import dataclasses
import json
import subprocess
import sys

import jax
import msgspec
import numpy as np
import pytest
from safetensors.numpy import load_file

import meshcut
from meshcut import commits, rpc
from meshcut.compiler.probe import with_probe
from tests.inspecting import jax_job
from tests.inspecting.support import JAX_JOB, line_of
from tests.runtime.commands import Command, files_of, train
from tests.support.ports import free_ports

pytestmark = pytest.mark.processes


def state_after(steps: int, job):
    state = job.init(jax.random.key(0))
    for number in range(steps):
        state, _ = jax.jit(job.step)(state, job.batch(number))
    return state


def assert_equals_one_large_batch(metrics: dict, steps: int) -> None:
    job = jax_job.build({"data": 1})
    state, valid = state_after(steps, job), job.evaluations["valid"]
    whole = jax.device_get(jax.jit(valid.evaluate)(state, valid.data))
    assert metrics["valid/tokens"] == whole["tokens"]["#sum"]
    assert metrics["valid/loss"] == pytest.approx(whole["loss"]["#mean"], rel=1e-5)
    assert metrics["valid/worst"] == pytest.approx(whole["worst"]["#max"], rel=1e-5)
    assert metrics["valid/by_position"] == pytest.approx(whole["by_position"].tolist(), rel=1e-5)
    assert metrics["other/tokens"] == sum(job.batch_of_set("other", number)["mask"].sum() for number in range(3))


def look(command: str, run_dir, *arguments, exit_code: int = 0) -> dict:
    with Command(command, JAX_JOB, "--json", *arguments, run_dir=run_dir) as run:
        return run.result(exit_code)


def test_a_run_is_evaluated_and_replayed_without_being_changed(tmp_path):
    run_dir, flags = tmp_path / "run", ("--eval-every", 2, "--commit-every", 2, "--keep", 0)
    with train(run_dir, *flags, "--set", f"marker={tmp_path / 'died'}", job=JAX_JOB, mesh="data=2", steps=5) as run:
        trained, events = run.result(), {event["step"]: event["metrics"] for event in run.events("eval")}
    assert (tmp_path / "died").exists() and trained["failures"] == 0
    assert list(events) == [2, 4, 5] and trained["evaluation"] == events[5]
    assert_equals_one_large_batch(events[5], steps=5)
    before = files_of(run_dir)
    assert look("eval", run_dir, "--step", 2)["metrics"] == events[2]
    same = look("replay", run_dir)
    assert (same["from_step"], same["state_digest"]) == (4, trained["state_digest"])
    other = look("replay", run_dir, "--set", "rate=0.02", exit_code=1)
    assert other["differing_leaves"] == ["weights"] and '"weights"' in other["message"]
    with Command("eval", JAX_JOB, "--step", 3, run_dir=run_dir) as run:
        assert "3" in run.refusal()
    assert files_of(run_dir) == before

    meshcut.export(run_dir, tmp_path / "weights.safetensors", only="weights")
    command = "eval", JAX_JOB, "--mesh", "data=2", "--engine", "jax", "--init-from", tmp_path / "weights.safetensors"
    printed = subprocess.check_output([sys.executable, "-m", "meshcut.cli", *command, "--json"], text=True)
    assert_equals_one_large_batch(json.loads(printed.splitlines()[-1])["metrics"], steps=5)


def test_a_nan_is_traced_under_a_cap_that_forces_rewrites_and_has_no_byte_to_spare(tmp_path):
    flags = "--set", "plant=backward", "--set", "rows=64", "--set", "length=128", "--memory", "12MB"
    with train(tmp_path, *flags, job=JAX_JOB, mesh="data=2", steps=9) as run:
        assert "meshcut replay" in run.refusal(exit_code=1)
        assert [event["step"] for event in run.events("step")] == [1, 2, 3, 4]
    with train(tmp_path, *flags, "--dry-run", job=JAX_JOB, mesh="data=2", steps=9) as run:
        plan = run.result()
    assert len(plan["rewrites"]) > 1 and "fuse" in plan["rewrites"][0]
    found = look("replay", tmp_path, "--memory", plan["peak_bytes"], exit_code=1)
    assert (found["from_step"], found["step"], found["plan_hash"]) == (3, 4, plan["plan_hash"])
    assert found["peak_bytes"] <= plan["peak_bytes"]
    assert f"backward pass of jax_job.py:{line_of('backward')}, on device 1" in found["message"]


def test_a_nan_is_traced_on_two_machines_of_the_jax_engine_after_the_run_went_on(tmp_path):
    flags = "--set", "plant=optimizer", "--engine", "jax", "--on-nan", "continue", "--commit-every", 2
    with train(tmp_path / "run", *flags, job=JAX_JOB, mesh="data=2", steps=6) as run:
        run.result()
    rpc.Secret.generate().write(tmp_path / "secret")
    address, shared = f"127.0.0.1:{free_ports(1)}", ("--secret-file", tmp_path / "secret", "--workers", 1)
    with Command("agent", "--coordinators", address, "--engine", "jax", *shared, run_dir=tmp_path / "scratch") as agent:
        flags = "--listen", address, "--scratch-dir", tmp_path / "scratch", *shared
        found = look("replay", tmp_path / "run", *flags, exit_code=1)
        assert agent.wait() == 0
    assert (found["from_step"], found["step"], found["nan"]["made_at"]["line"]) == (2, 4, line_of("optimizer"))


def test_a_failed_check_keeps_the_step_before_and_a_printed_value_can_be_saved(tmp_path, capsys):
    flags = "--set", "plant=check", "--set", "prints=1", "--microbatches", 3
    with train(tmp_path / "run", *flags, job=JAX_JOB, mesh="data=2", steps=9) as run:
        assert f"step 4: jax_job.py:{line_of('check')}: example 5 is bad" in run.refusal(exit_code=1)
        prints = run.events("print")
    assert commits.open_log(tmp_path / "run").latest.step == 3
    again = look("replay", tmp_path / "run", exit_code=1)
    assert (again["from_step"], again["step"]) == (3, 4) and "example 5 is bad" in again["message"]
    capsys.readouterr()
    state_after(3, jax_job.build({"data": 1}, prints="1"))
    jax.effects_barrier()
    wanted = [line.split(": ") for line in capsys.readouterr().out.splitlines()]
    assert [event["step"] for event in prints] == sorted([1, 2, 3] * jax_job.LAYERS)
    for event, (label, number) in zip(prints, wanted, strict=True):
        assert float(event["text"].removeprefix(f"{label}: ")) == pytest.approx(float(number), abs=2e-3)

    norm, out = f"jax_job.py:{line_of('backward')}", tmp_path / "saved.safetensors"
    assert meshcut.replay(JAX_JOB, tmp_path / "run", 3, save=["hidden", norm], out=out).passed
    saved = load_file(out)
    assert saved.keys() == {"hidden", norm} and saved["hidden"].shape == (jax_job.LAYERS, 6, 8, jax_job.WIDTH)
    assert saved[norm].max((1, 2, 3)) == pytest.approx([float(number) for _, number in wanted[-4:]], abs=2e-3)
    lengths = np.linalg.norm(saved["hidden"], axis=-1, keepdims=True)
    np.testing.assert_allclose(lengths, saved[norm] / (1 + saved[norm]), rtol=1e-5)


def test_a_search_that_is_over_the_cap_gets_a_smaller_plan_for_the_step(tmp_path, monkeypatch):
    def with_larger_probe(*arguments):
        probed, timetable = with_probe(*arguments)
        bundle = msgspec.structs.replace(probed.bundle, peak_bytes=probed.peak_bytes + 3_000_000)
        return dataclasses.replace(probed, bundle=bundle), timetable

    job = jax_job.build({"data": 2}, "overflow", rows="64", length="128")
    trained = meshcut.train(job, steps=4, run_dir=tmp_path, on_nan="continue", observers=[])
    monkeypatch.setattr("meshcut.compiler.probe.with_probe", with_larger_probe)
    found = meshcut.replay(job, tmp_path, memory=trained.peak_bytes)
    assert found.plan_hash != trained.plan_hash and found.peak_bytes <= trained.peak_bytes
    assert found.nan.made_at.line == line_of("overflow")
    assert found.nan.infinity.line == line_of("the infinity of overflow")
