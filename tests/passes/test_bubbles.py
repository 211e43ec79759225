"""Checks what keeps a pipeline's stages busy: resident state, split hops, split slots, and sums made in place."""

import random
from dataclasses import replace
from functools import partial
from itertools import pairwise

import jax
import jax.numpy as jnp
import msgspec
import numpy as np
import optax
import pytest
from jax import lax
from jax.extend.mlir import ir
from jax.sharding import NamedSharding
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.backends import mlir
from meshcut.backends.jax.virtual import VirtualMesh
from meshcut.backends.native import build
from meshcut.backends.native.hlo import matmul, postconditions
from meshcut.backends.native.platform import PinnedCpuPlatform
from meshcut.compiler.frontier import best_candidate
from meshcut.compiler.plan_file import FunctionPlan
from meshcut.compiler.proposals.stages import with_stages
from meshcut.compiler.variant import Variant
from meshcut.frontend.trace import trace_job
from meshcut.hardware.target import Link, Target
from meshcut.passes import PipelineStages
from meshcut.planner.memory_budget import QUICK
from meshcut.runtime import LocalPool
from meshcut.sharding import Mesh
from meshcut.spmd import AsyncDone, AsyncStart, Compute, Reshard, ScanLoop, overlap
from meshcut.spmd.lowering import lower
from meshcut.spmd.program import applies
from meshcut.spmd.timeline import Costs, Lane, simulate
from meshcut.spmd.traffic import sendings, traffic
from tests.passes import test_stages as models
from tests.passes.support import draw
from tests.support.native import run_on_workers
from tests.support.partitioned import assert_all_close, outline, run_on_one_device
from tests.support.strategies import random_strategies

MACHINES = Target(2, Link(1e9, 1e-9), Link(1e6, 1e-9), flops_per_s=1e6)


@pytest.fixture
def room(monkeypatch):
    monkeypatch.setattr(overlap, "MEMORY_FRACTION", 10)


@pytest.fixture(scope="module")
def workers():
    with LocalPool(reuses_workers=True) as pool:
        yield pool


def two_streams(w, x):
    def block(carry, w):
        return (carry[1], models.layer(carry[0], w) * jnp.cos(carry[1])), None

    return sum(lax.scan(jax.checkpoint(block), (x, 2 * x), w)[0])


def staged(model, layers, stages, microbatches):
    function, arguments = models.training(model), (draw(layers, 16, 16) / 4, draw(16, 16))
    variant = replace(models.variant_of(function, *arguments), target=MACHINES)
    pipeline = PipelineStages(stages, 1, microbatches, models.BATCH)
    return variant.pipelined(pipeline).frozen(), arguments, run_on_one_device(function, arguments)


def backward_tick(program):
    """Returns the order of the loops and the halves of the hops in a tick of the last pipeline."""
    *_, ticks = (each for each in program.main.instructions if isinstance(each, ScanLoop) and each.trips == 7)
    order = []
    for each in ticks.bodies[0].instructions:
        if isinstance(each, ScanLoop):
            order.append("filler" if each.fills_bubbles else "layers")
        elif isinstance(each, Compute) and each.split:
            order.append("send" if each is each.split.hop else "receive")
    return order


@pytest.mark.parametrize(("model", "early"), [(models.checkpointed, ["filler"]), (models.plain, [])])
def test_recomputation_goes_before_the_receive_and_weight_gradients_after_the_send(model, early, room, monkeypatch):
    candidate = best_candidate(staged(model, 8, 4, 4)[0], None)
    program = candidate.lower().program
    assert backward_tick(program) == [*early, "receive", "layers", "send", "filler"]
    monkeypatch.setattr(overlap, "split_slots", lambda *_: None)
    assert simulate(program, MACHINES).seconds < 0.9 * replace(candidate).lower().timeline.seconds


def test_xla_cannot_move_the_fillers_between_the_receive_and_the_send(room, monkeypatch):
    """Only dependences bind XLA, so this looks for a path from each of the five to the next."""
    followed = []

    def depends(op, earlier, seen):
        edges = [(each, each.owner.operation) for each in op.operands if not isinstance(each.owner, ir.Block)]
        # The transport's token only passes through these loops, so XLA takes it out of them.
        makers = {by for each, by in edges if str(each.type) != "tensor<1xi32>" or "while" not in op.name + by.name}
        makers -= seen
        seen |= makers
        return earlier in makers or any(depends(each, earlier, seen) for each in makers)

    def check(module):
        calls = mlir.operations(module, "stablehlo.custom_call")
        *_, receive, send = (each for each in calls if mlir.call_target(each) in ("meshcut_receive", "meshcut_send"))
        early, urgent, late = (each for each in mlir.operations(module, "stablehlo.while") if each.block == send.block)
        followed.extend(depends(op, earlier, set()) for earlier, op in pairwise([early, receive, urgent, send, late]))

    monkeypatch.setattr(postconditions, "check", check)
    planned = best_candidate(staged(models.checkpointed, 8, 4, 4)[0], None).lower()
    build.lower(planned.device_function, PinnedCpuPlatform())
    assert followed == [True] * 4


def test_a_slot_stays_whole_if_memory_has_no_room_for_its_parts(monkeypatch):
    monkeypatch.setattr(overlap, "MEMORY_FRACTION", 0)
    program = best_candidate(staged(models.checkpointed, 8, 4, 4)[0], None).lower().program
    assert backward_tick(program) == ["receive", "layers", "send"]


def test_a_frugal_plan_recomputes_nothing_early_and_replays_so(room):
    variant = staged(models.checkpointed, 8, 4, 4)[0]
    frugal = replace(best_candidate(variant, None), is_frugal=True)
    replayed = FunctionPlan.of(frugal).replay(replace(variant, pipeline=None)).lower()
    assert backward_tick(replayed.program) == ["receive", "layers", "send", "filler"]
    assert replayed.hash == frugal.lower().hash


def test_split_slots_give_the_same_results_where_idle_stages_compute_too(room):
    variant, arguments, expected = staged(models.checkpointed, 7, 4, 4)
    assert_all_close(VirtualMesh(best_candidate(variant, None).lower().program)(*arguments), expected, 1e-4, "")


@pytest.mark.processes
@pytest.mark.parametrize(
    ("model", "layers", "stages", "microbatches"),
    [
        (models.checkpointed, 7, 4, 4),
        (models.normalized, 5, 4, 3),
        (models.shared_weights, 4, 2, 2),
        (models.balanced_experts, 4, 2, 4),
        (models.every_layers_output, 5, 2, 4),
        (models.dropout_and_masks, 3, 2, 3),
        (models.encoder_and_decoder, 5, 2, 2),
        (models.nested, 4, 2, 2),
        (two_streams, 4, 4, 1),
    ],
)
def test_split_slots_and_hops_compute_what_one_device_does(model, layers, stages, microbatches, room, workers):
    variant, arguments, expected = staged(model, layers, stages, microbatches)
    best = best_candidate(variant, None).lower().program
    loops = [each for each in best.main.walk() if isinstance(each, ScanLoop)]
    assert any(each.fills_bubbles for each in loops) or model is models.nested  # Its inner loop cannot be cut.
    drawn = lower(variant.problem.sharded(random_strategies(variant.problem, random.Random(0)), MACHINES), True)
    for program in (best, drawn):
        assert_all_close(run_on_workers(program, arguments, MACHINES, workers), expected, 1e-4, outline(program))
        assert workers.sent_bytes == traffic(program, MACHINES).sent_bytes


@pytest.mark.processes
def test_the_kernel_adds_gradients_to_their_totals_except_for_layers_that_do_not_exist(workers, monkeypatch):
    """The last stage has one layer of its two. The other is a copy of the first layer, and must add nothing."""
    matches, row_total = [], matmul.row_total
    monkeypatch.setattr(matmul, "row_total", lambda *ops: matches.append(row_total(*ops)) or matches[-1])
    variant, arguments, expected = staged(models.plain, 7, 4, 2)
    program = best_candidate(variant, None).lower().program
    assert_all_close(run_on_workers(program, arguments, MACHINES, workers), expected, 1e-4, outline(program))
    assert any(matches)


@pytest.mark.parametrize("stages", [2, 4])
def test_weights_and_their_optimizer_state_never_leave_their_stages(stages):
    mesh, target, optimizer = {"data": 2, "model": 2}, Target.for_machines(2), optax.adam(0.1)

    def init(key):
        params = {"blocks": jax.random.normal(key, (12, 256, 256)), "head": jnp.ones((256, 12))}
        return params, optimizer.init(params)

    def step(state, x):
        gradient = jax.grad(lambda params: (models.checkpointed(params["blocks"], x) @ params["head"]).var())(state[0])
        updates, moments = optimizer.update(gradient, state[1])
        return (optax.apply_updates(state[0], updates), moments), {}

    rules = {"blocks": P(None, "data", "model")}
    job = meshcut.Job(mesh, init, lambda _: draw(12, 256), step, rules, {"": P("data")})
    as_written = Variant.as_written(trace_job(job)["step"], Mesh.of(mesh), target, QUICK)
    planned = best_candidate(with_stages(as_written, stages, 3).frozen(), None).lower()
    by_stage, carried = planned.problem.stage_sub_axes, planned.function.carried
    for leaf in planned.program.main.params[:carried]:
        assert (leaf.sharding.dims[:1] == (by_stage,) and leaf.type.shape[0] == 12) == ("blocks" in leaf.value.name)
    assert "and 2 more of the state's leaves split by stage" in planned.describe_rewrites()[-1]
    costs, float32 = Costs(planned.program, target), np.dtype("float32")
    moves = (each.transfer for each in sendings(planned.program, target))
    largest = max(np.prod(each.shape) for each in moves if costs.lane([(each, float32)]) is Lane.BETWEEN)
    assert largest < 256 * 256


def with_both_ends():
    """Returns a step with an embedding and a loss, in two stages of two machines each, and its arguments."""

    def step(w, tokens):
        def loss(w):
            return (models.checkpointed(w["blocks"], w["table"][tokens]) @ w["head"]).mean()

        value, gradients = jax.value_and_grad(loss)(w)
        return jax.tree.map(jnp.subtract, w, gradients), value

    w, tokens = {"blocks": draw(4, 16, 16) / 4, "head": draw(16, 4), "table": draw(8, 16)}, np.int32(range(64)) % 8
    rules = {"blocks": P(None, "data"), "table": P("data")}
    job = meshcut.Job({"data": 4}, lambda _: w, lambda _: tokens, step, rules, {"": P("data")})
    as_written = Variant.as_written(trace_job(job)["step"], Mesh.of(job.mesh), replace(MACHINES, devices_per_machine=1))
    return step, (w, tokens), as_written, best_candidate(with_stages(as_written, 2, 4).frozen(), None)


def test_a_stages_weights_and_gradients_travel_beside_the_microbatches_and_the_loss_is_summed_last(room):
    code = with_both_ends()[-1].lower().program.main.instructions

    def places(kind, wanted=lambda _: True):
        return [n for n, each in enumerate(code) if isinstance(each, kind) and wanted(each)]

    def has_weights(each):
        return any(array.type.size == 4 * 16 * 16 for array in each.results)

    forward, backward = places(ScanLoop, lambda each: each.trips == 5)
    (entry, _), (_, exit) = (places(Compute, partial(applies, name=name)) for name in ("to_stage", "from_stage"))
    (gather, scatter), (gathered, scattered) = places(AsyncStart, has_weights), places(AsyncDone, has_weights)
    assert gather < entry < gathered < forward < backward < scatter < exit < scattered
    sums = places(Reshard | AsyncDone, lambda each: any(array.type.size == 1 for array in each.results))
    assert all(n > backward or isinstance(code[n], AsyncStart) for n in sums) and sums


@pytest.mark.processes
def test_staggered_transfers_give_the_results_of_one_device(room, workers):
    step, arguments, _, candidate = with_both_ends()
    program = candidate.lower().program
    results = run_on_workers(program, jax.tree.leaves(arguments), candidate.target, workers)
    assert_all_close(results, run_on_one_device(step, arguments), 1e-4, outline(program))


def test_a_stored_plan_that_does_not_mention_staggering_keeps_its_program():
    *_, as_written, candidate = with_both_ends()
    stored = msgspec.to_builtins(FunctionPlan.of(candidate))
    del stored["staggers"]
    replayed = msgspec.convert(stored, FunctionPlan).replay(as_written).lower()
    assert replayed.hash == replace(candidate, staggers=False).lower().hash != candidate.lower().hash


def descending(model, layers, stages):
    """Returns a job's step that trains a model, and its variant in stages."""

    def step(w, x):
        loss, gradient = models.training(model)(w, x)
        return w - gradient, loss

    job = meshcut.Job({"data": 4}, lambda _: jnp.zeros((layers, 16, 16)), lambda _: draw(12, 16), step)
    return step, with_stages(Variant.as_written(trace_job(job)["step"], Mesh.of(job.mesh), MACHINES, QUICK), stages, 3)


@pytest.mark.parametrize(("layers", "stays"), [(5, False), (9, False), (11, True), (12, True)])
def test_the_state_stays_on_its_stages_only_if_they_hold_about_equal_shares(layers, stays):
    assert bool(descending(models.plain, layers, 4)[1].pipeline.residents) == stays


def deep_and_wide(layers, tokens):
    """Returns a step whose memory is nearly all state, on eight devices with the default links."""

    def step(state, x):
        loss, gradient = models.training(models.plain)(state[0], x)
        return [each - gradient for each in state], loss

    x = jax.ShapeDtypeStruct((tokens, 8192), jnp.float32)
    job = meshcut.Job({"data": 8}, lambda _: [jnp.zeros((layers, 8192, 8192))] * 3, print, step, batch_shapes=x)
    return with_stages(Variant.as_written(trace_job(job)["step"], Mesh.of(job.mesh), Target(), QUICK), 8, None)


def test_the_state_leaves_its_stages_if_the_budget_has_no_room_for_their_padding():
    variant = deep_and_wide(layers=15, tokens=16)
    assert best_candidate(variant.frozen(), None).rewrites[-1].residents
    budget_bytes = 0.99 * variant.candidate(0).estimated_bytes
    found = best_candidate(variant.frozen(), budget_bytes)
    assert found.estimated_bytes <= budget_bytes
    assert not found.rewrites[-1].residents


def test_on_fast_links_a_faster_schedule_is_not_given_up_to_save_hops():
    assert deep_and_wide(layers=16, tokens=1024).pipeline.laps == 2


@pytest.mark.processes
@pytest.mark.parametrize("layers", [4, 5])
def test_weights_that_one_pipeline_computes_for_another_do_not_come_from_a_skipped_slot(layers, workers):
    def twice(w, x):
        for _ in range(2):
            x = lax.scan(lambda x, w: (models.layer(x, w / jnp.linalg.norm(w, axis=0)), None), x, w)[0]
        return x

    (step, variant), arguments = descending(twice, layers, 2), (draw(layers, 16, 16), draw(12, 16))
    program = best_candidate(variant.frozen(), None).lower().program
    results = run_on_workers(program, arguments, MACHINES, workers)
    assert_all_close(results, run_on_one_device(step, arguments), 1e-4, outline(program))


def test_two_forward_passes_can_share_computed_weights_that_a_branch_reads():
    def block(x, row):
        w = row[0] / jnp.linalg.norm(row[0], axis=0)
        return models.layer(lax.cond(row[1] % 2 == 0, lambda x: jnp.sin(x @ w), lambda x: 2 * x, x), w), None

    def twice(w, x):
        for _ in range(2):
            x = lax.scan(block, x, (w, jnp.arange(len(w))))[0]
        return x

    assert descending(twice, 4, 2)[1].pipeline


def test_a_caller_who_holds_the_state_gets_it_back_as_it_was_annotated():
    mesh = jax.sharding.Mesh(jax.devices()[:2], ["d"])
    held = NamedSharding(mesh, P(None, "d"))

    def step(w, x):
        return w - models.training(models.plain)(w, x)[1]

    jitted = meshcut.jit(step, mesh, (held, P("d")), held, donate_argnums=0, stages=2)
    assert jitted(jax.device_put(draw(4, 4, 4), held), draw(8, 4)).sharding == held
