"""Checks pipelines whose microbatches go forward and backward in waves: their results, memory and ticks."""

import os
import signal
import time
from dataclasses import replace
from functools import partial

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax

import meshcut
from meshcut.compiler import proposals
from meshcut.compiler.forced import KINDS
from meshcut.compiler.frontier import best_candidate
from meshcut.compiler.proposals.stages import in_waves, with_stages
from meshcut.job import JobSpec, load_job
from meshcut.passes import PipelineStages
from meshcut.passes.stages.schedule import WaveSchedule
from meshcut.runtime import LocalPool
from meshcut.spmd import ScanLoop
from meshcut.spmd.traffic import traffic
from tests.passes import test_stages as models
from tests.passes.support import assert_unchanged, draw
from tests.passes.test_bubbles import MACHINES, two_streams
from tests.runtime.commands import train
from tests.support.native import run_on_workers
from tests.support.partitioned import assert_all_close, outline, run_on_one_device


def top_down(w, x):
    return lax.scan(jax.checkpoint(lambda x, w: (models.layer(x, w), None)), x, w, reverse=True)[0]


def tied_and_masked(w, x):
    """The loss reads the embedding's weights too, and divides by a count over the whole batch."""
    mask = x[:, :1] > -0.1
    return models.checkpointed(w[1:], x @ w[0]) @ w[0].T * mask / mask.sum()


def with_a_term_from_each_layer(w, x):
    def block(carry, w):
        return (models.layer(carry[0], w), carry[1] + jnp.square(carry[0] @ w).mean()), jnp.square(carry[0]).sum(1)

    return lax.scan(jax.checkpoint(block), (x, 0.0), w)


def auxiliary_losses(w, x):
    (x, total), terms = with_a_term_from_each_layer(w, x)
    return (x**2).mean() + total + (terms * jnp.arange(len(x))).mean(), (x, terms)


def routed(w, x):
    def block(x, w):
        return models.layer(x, w) + w[(x @ w).argmax(1)] * x, None

    return lax.scan(jax.checkpoint(block), x, w)[0]


def dropout(w, x):
    def block(carry, w):
        keys, own = jnp.moveaxis(jax.vmap(jax.random.split)(carry[1]), 1, 0)
        kept = jax.vmap(lambda key: jax.random.bernoulli(key, 0.8, (4,)))(own)
        return (models.layer(carry[0] * kept, w), keys), None

    return lax.scan(jax.checkpoint(block), (x, jax.random.split(jax.random.key(1), len(x))), w)[0][0]


def staged_in_waves(function, layers, stages, laps, microbatches, waves, examples=16):
    arguments = draw(layers, 4, 4), draw(examples, 4)
    pipeline = PipelineStages(stages, laps, microbatches, models.BATCH, waves=waves)
    return models.variant_of(function, *arguments).pipelined(pipeline), arguments


@pytest.mark.parametrize(
    ("model", "schedule"),
    [
        (models.plain, (4, 2, 1, 8, 4)),
        (models.checkpointed, (9, 4, 2, 16, 4)),
        (models.checkpointed, (8, 2, 2, 8, 2, 19)),
        (models.normalized, (5, 4, 1, 8, 2)),
        (models.shared_weights, (5, 2, 2, 10, 5)),
        (models.encoder_and_decoder, (5, 2, 2, 4, 2)),
        (models.nested, (4, 2, 1, 4, 2)),
        (top_down, (8, 4, 2, 16, 4)),
        (tied_and_masked, (5, 2, 2, 8, 4)),
        (two_streams, (4, 2, 1, 6, 3)),
        (routed, (4, 2, 2, 8, 4)),
        (dropout, (4, 2, 1, 8, 4)),
    ],
)
def test_waves_compute_what_one_device_does(model, schedule):
    staged, arguments = staged_in_waves(function := models.training(model), *schedule)
    assert_unchanged(staged, function, arguments)


def test_sums_and_outputs_of_the_layers_may_join_the_loss_and_be_returned():
    function = jax.value_and_grad(auxiliary_losses, (0, 1), has_aux=True)
    staged, arguments = staged_in_waves(function, 5, 2, 2, 12, 3)
    assert_unchanged(staged, function, arguments)


def whole_batch_loss(w, x):
    return jnp.log(jnp.square(models.checkpointed(w, x)).sum())


@pytest.mark.parametrize(
    "function",
    [
        jax.grad(whole_batch_loss),
        models.training(models.balanced_experts),
        models.training(models.every_layers_output),
        models.plain,
    ],
)
def test_a_step_whose_gradients_need_the_whole_forward_pass_has_only_one_wave(function):
    assert "only one wave" in str(staged_in_waves(function, 4, 2, 1, 4, 2)[0].objection)


@pytest.mark.parametrize(("stages", "laps", "in_a_wave", "waves"), [(3, 1, 3, 5), (4, 3, 4, 4), (2, 2, 4, 2)])
@pytest.mark.parametrize("is_reversed", [False, True])
def test_each_slot_reads_what_its_own_forward_slot_saved(stages, laps, in_a_wave, waves, is_reversed):
    sizes, saved, made = (stages * laps, stages, laps, in_a_wave * waves, waves), {}, np.zeros(2)
    for wave in range(waves):
        for is_backward in (False, True):
            schedule = WaveSchedule(*sizes, is_backward, is_reversed != is_backward)
            made[int(is_backward)] += schedule.is_due[wave].sum()
            ticks = np.arange(schedule.ticks) + wave * schedule.ticks
            for tick, stage in zip(*np.nonzero(schedule.is_busy[ticks]), strict=True):
                place = stage, schedule.saved_row(is_passing=True)[ticks[tick], 0, stage]
                slot = schedule.microbatch[ticks[tick], stage], schedule.row[ticks[tick], 0, stage]
                assert saved.pop(place) == slot if is_backward else saved.setdefault(place, slot) is slot
    assert not saved
    assert made.tolist() == [laps * in_a_wave * waves + stages - 1] * 2


def test_the_activations_that_a_stage_holds_do_not_grow_with_the_batch():
    def saved_rows(microbatches, waves):
        staged, _ = staged_in_waves(models.training(models.checkpointed), 8, 2, 2, microbatches, waves, microbatches)
        return max(op.results[0].shape[1] for op in staged.problem.graph.walk() if op.name == "update_row")

    assert saved_rows(8, 4) == saved_rows(64, 32) == (4 + 2) * 2 + 1
    assert saved_rows(64, 1) == 128 * 2 + 1


@pytest.mark.processes
@pytest.mark.parametrize(("model", "schedule"), [(tied_and_masked, (9, 4, 1, 16, 4)), (models.nested, (5, 2, 2, 6, 3))])
def test_workers_skip_the_ticks_that_are_not_due_and_send_what_was_planned(model, schedule):
    staged, arguments = staged_in_waves(function := models.training(model), *schedule)
    program = best_candidate(replace(staged, target=MACHINES).frozen(), None).lower().program
    assert sum(isinstance(each, ScanLoop) and each.due_trips < each.trips for each in program.main.walk()) == 2
    with LocalPool() as workers:
        results = run_on_workers(program, arguments, MACHINES, workers)
        assert_all_close(results, run_on_one_device(function, arguments), 1e-4, outline(program))
        assert workers.sent_bytes == traffic(program, MACHINES).sent_bytes


def test_a_check_forces_waves_where_the_step_allows_them():
    def waves(model):
        return KINDS["stages"](models.variant_of(models.training(model), draw(4, 4, 4), draw(8, 4))).pipeline.waves

    assert (waves(models.checkpointed), waves(models.balanced_experts)) == (2, 1)


def test_the_search_takes_waves_only_if_the_budget_has_no_room_for_one():
    def staged():
        shapes = jax.ShapeDtypeStruct((8, 64, 64), np.float32), jax.ShapeDtypeStruct((4096, 64), np.float32)
        variant = models.variant_of(models.training(models.checkpointed), *shapes, mesh={"x": 2})
        return with_stages(variant, 2, 32).frozen()

    roomy = best_candidate(staged(), None)
    tight = best_candidate(staged(), budget_bytes := 0.7 * roomy.estimated_bytes)
    assert (roomy.rewrites[-1].waves, tight.rewrites[-1].waves) == (1, 16)
    assert tight.estimated_bytes <= budget_bytes


@pytest.fixture
def with_waves(monkeypatch):
    """Makes `stages=` give a pipeline waves, which the search would do only under a tight cap."""
    monkeypatch.setattr(proposals, "with_stages", lambda *arguments: in_waves(with_stages(*arguments)))


WAITING_DECODER = """
import dataclasses, os, sys, time
sys.path.insert(0, {examples!r})
import decoder

def build(mesh):
    job = decoder.build("tiny", mesh)

    def batch(step):
        time.sleep(0 if os.path.exists({hurry!r}) else 0.2)
        return job.batch(step)

    return dataclasses.replace(job, batch=batch)
"""


@pytest.mark.processes
@pytest.mark.parametrize("engine", ["native", "jax"])
def test_a_killed_worker_changes_no_bit_of_a_run_in_waves(engine, tmp_path, with_waves):
    hurry, job = tmp_path / "hurry", tmp_path / "job.py"
    job.write_text(WAITING_DECODER.format(examples=os.path.abspath("examples"), hurry=str(hurry)))
    flags = {"stages": 2, "microbatches": 6, "engine": engine, "workers_per_machine": 2}
    plan = meshcut.plan(load_job(JobSpec(str(job)), {"data": 2, "model": 2}), **flags)
    assert "in 3 waves" in plan.compiled.bundle.rewrites[-1]
    plan.save(tmp_path / "plan.json")
    start = partial(train, job=job, steps=100)
    arguments = "--engine", engine, "--plan", tmp_path / "plan.json", "--commit-every", 5
    with start(tmp_path / "killed", *arguments) as killed:
        killed.await_event("commit")
        since = time.time()
        os.kill(killed.pid("worker_started"), signal.SIGKILL)
        assert killed.await_event("resume", since)["step"] < 100
        hurry.touch()
        with start(tmp_path / "calm", *arguments) as calm:
            assert killed.result()["state_digest"] == calm.result()["state_digest"]
            assert calm.result()["plan_hash"] == plan.plan_hash
