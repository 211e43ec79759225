"""Checks pipeline stages: that the results stay those of one device, and that a step which allows none is told why."""

import random

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.backends.jax.virtual import VirtualMesh
from meshcut.compiler.frontier import best_candidate
from meshcut.compiler.plan_file import FunctionPlan
from meshcut.compiler.proposals.stages import with_stages
from meshcut.compiler.variant import Variant
from meshcut.errors import BadInput
from meshcut.frontend.trace import trace_function
from meshcut.hardware.target import Target
from meshcut.ir import Scan, constrain
from meshcut.passes import AddReshardPoints, PassDoesNotApply, PipelineStages, run_passes
from meshcut.passes.stages.schedule import Schedule
from meshcut.planner import Problem
from meshcut.planner.memory_budget import QUICK
from meshcut.sharding import Mesh
from meshcut.sharding.collective_plan import sent_elements
from meshcut.spmd import Compute
from meshcut.spmd.lowering import lower
from tests.passes.support import SLOW_DEVICES, assert_unchanged, draw
from tests.support.partitioned import assert_all_close
from tests.support.strategies import random_strategies

MESH = {"x": 2, "y": 2}
BATCH = ((1, 0),)


def layer(x, w):
    return x + jnp.tanh(x @ w)


def plain(w, x):
    return lax.scan(lambda x, w: (layer(x, w), None), x, w)[0]


def checkpointed(w, x):
    return lax.scan(jax.checkpoint(lambda x, w: (layer(x, w), None)), x, w)[0]


def normalized(w, x):
    """A stage that is idle holds zeros, of which this makes NaN."""
    return lax.scan(lambda x, w: (layer(x / jnp.linalg.norm(x, axis=-1, keepdims=True), w), None), x, w)[0]


def shared_weights(w, x):
    return lax.scan(lambda x, _: (layer(x, w[0]), None), x, length=len(w))[0]


def balanced_experts(w, x, remat=jax.checkpoint):
    def block(x, w):
        probs = jax.nn.softmax(x @ w)
        return layer(x * probs, w), jnp.sum((probs > 0.25).mean(0) * probs.mean(0))

    x, imbalances = lax.scan(remat(block), x, w)
    return x + imbalances.sum()


def every_layers_output(w, x):
    return lax.scan(lambda x, w: (layer(x, w), x * 2), x, w, reverse=True)[1].prod(0)


def dropout_and_masks(w, x):
    def block(carry, w):
        (x, key), (key, own) = carry, jax.random.split(carry[1])
        return (layer(x * mask * jax.random.bernoulli(own, 0.8, x.shape), w), key), x.max()

    mask = x > -0.2
    (x, _), largest = lax.scan(block, (x, jax.random.key(1)), w)
    return x + lax.stop_gradient(largest).sum()


def encoder_and_decoder(w, x):
    memory = checkpointed(w, x)
    return lax.scan(lambda x, w: (layer(x * memory, w.T), None), x, w[1:])[0]


def nested(w, x):
    return lax.scan(lambda x, w: (plain(jnp.stack([w, w.T]), constrain(x, P("x", "y"))), None), x, w)[0]


def decaying_total(w, x):
    def block(carry, w):
        return (layer(carry[0], w), 0.5 * (carry[1] + carry[0].sum())), None

    return sum(lax.scan(block, (x, 1.0), w)[0])


def accumulated_by_hand(w, x):
    return lax.map(lambda part: checkpointed(w, part), x.reshape(2, -1, 4))


def unrolled(w, x):
    for each in w:
        x = layer(layer(x, each), each.T)
    return x


def training(model):
    return jax.value_and_grad(lambda w, x: (model(w, x) ** 2).mean())


def variant_of(function, *arguments, mesh=MESH):
    traced = trace_function(function, arguments, mesh, None, None)
    return Variant.as_written(traced, Mesh.of(mesh), SLOW_DEVICES, QUICK)


def pipelines(variant):
    return [
        op for op in variant.problem.graph.walk() if isinstance(op, Scan) and any(e.name == "hop" for e in op.body.ops)
    ]


@pytest.mark.parametrize(
    ("model", "layers", "stages", "laps", "microbatches"),
    [
        (plain, 4, 2, 1, 3),
        (plain, 3, 2, 1, 1),
        (checkpointed, 8, 2, 2, 4),
        (checkpointed, 9, 4, 2, 4),
        (normalized, 5, 4, 1, 2),
        (shared_weights, 5, 2, 2, 2),
        (balanced_experts, 4, 2, 2, 4),
        (every_layers_output, 5, 2, 2, 4),
        (dropout_and_masks, 3, 2, 1, 3),
        (encoder_and_decoder, 5, 2, 2, 2),
        (nested, 4, 2, 1, 2),
        (decaying_total, 4, 2, 1, 2),
        (accumulated_by_hand, 4, 2, 1, 2),
    ],
)
def test_a_pipeline_computes_what_one_device_does(model, layers, stages, laps, microbatches):
    function, arguments = training(model), (draw(layers, 4, 4), draw(8, 4))
    pipeline = PipelineStages(stages, laps, microbatches, BATCH, (0,) if laps == 1 else ())
    staged = variant_of(function, *arguments).pipelined(pipeline)
    assert len(pipelines(staged)) >= 2
    assert_unchanged(staged, function, arguments)


@pytest.mark.parametrize("seed", range(3))
def test_any_strategy_gives_the_same_results_even_if_it_splits_the_stages_otherwise(seed):
    def lookups(w, x):
        return lax.scan(lambda x, w: (jnp.cumsum(x, 1) + w[(x > 0).sum(1) % 4], None), x, w)[0]

    function, arguments = training(lookups), (draw(4, 4, 4), draw(8, 4))
    variant = variant_of(function, *arguments)
    graph = run_passes(variant.graph, [PipelineStages(4, 1, 2, BATCH), AddReshardPoints()])
    problem = Problem(graph, variant.boundary, variant.mesh)
    program = lower(problem.sharded(random_strategies(problem, random.Random(seed)), SLOW_DEVICES), overlaps=False)
    assert_all_close(VirtualMesh(program)(*arguments), list(map(np.asarray, function(*arguments))), 1e-4, "")


@pytest.mark.parametrize(("laps", "wraps"), [(1, False), (2, True)])
def test_only_a_schedule_of_several_laps_sends_from_the_last_stage_to_the_first(laps, wraps):
    variant = variant_of(plain, draw(8, 4, 4), draw(8, 4), mesh={"x": 4})
    program = variant.pipelined(PipelineStages(4, laps, 4, BATCH)).candidate(None).lower().program
    (hop,) = (each for each in program.main.walk() if isinstance(each, Compute) and each.op.name == "hop")
    senders = sent_elements(hop.transfers[0][0], program.mesh, Target()) > 0
    assert senders.tolist() == [True, True, True, wraps]


def test_unrolled_layers_are_rolled_up_for_a_pipeline():
    function, arguments = training(unrolled), ([draw(4, 4) * (1 + n) / 4 for n in range(6)], draw(8, 4))
    staged = with_stages(variant_of(function, *arguments), 2, None)
    assert len(pipelines(staged)) == 2
    assert_unchanged(staged, function, arguments)


def test_a_checkpointed_balancing_loss_needs_no_pipeline_of_its_own():
    variant = variant_of(training(balanced_experts), draw(4, 4, 4), draw(8, 4))
    assert len(pipelines(variant.pipelined(PipelineStages(2, 1, 2, BATCH)))) == 2


def test_a_sum_over_the_batch_that_the_same_layer_uses_gets_an_earlier_pipeline():
    def function(w, x):
        return lax.scan(lambda x, w: (layer(x, w), x - x.mean(0)), x, w)

    arguments = draw(4, 4, 4), draw(8, 4)
    staged = variant_of(function, *arguments).pipelined(PipelineStages(2, 1, 4, BATCH))
    assert len(pipelines(staged)) == 2
    assert_unchanged(staged, function, arguments)


def test_the_gradient_of_shared_weights_is_held_once_in_each_stage():
    variant = variant_of(training(lambda w, x: shared_weights([w] * 16, x)), draw(32, 32), draw(2, 32))
    graph = variant.pipelined(PipelineStages(2, 1, 2, BATCH)).problem.graph
    assert max(value.type.size for op in graph.walk() for value in op.results) == 2 * 32 * 32


@pytest.mark.parametrize(("layers", "stages", "laps", "microbatches"), [(8, 2, 2, 4), (7, 3, 1, 5), (13, 3, 2, 6)])
@pytest.mark.parametrize("is_last", [False, True])
def test_each_microbatch_meets_each_layer_once_and_in_order(layers, stages, laps, microbatches, is_last):
    schedule = Schedule(layers, stages, laps, microbatches)
    dealt, met = np.asarray(schedule.by_stage(jnp.arange(layers))), [[] for _ in range(microbatches)]
    for tick, position, stage in zip(*np.nonzero(schedule.is_real), strict=True):
        met[schedule.microbatch[tick, stage]].append(dealt[stage, schedule.row[tick, position, stage]])
    assert met == [list(range(layers))] * microbatches
    assert schedule.microbatch[schedule.at_end(is_last)].tolist() == list(range(microbatches))


def batch_norm(w, x):
    return lax.scan(lambda x, w: (layer(x - x.mean(0), w), None), x, w)[0]


def iterating(w, x):
    def body(x, w):
        start = w.argmax(), lax.stop_gradient(x)
        _, halved = lax.while_loop(lambda state: state[0] > 0, lambda state: (state[0] - 1, state[1] / 2), start)
        return layer(x + halved, w), None

    return lax.scan(body, x, w)[0]


@pytest.mark.parametrize(
    ("model", "stages", "microbatches", "reason"),
    [
        (plain, 3, None, "do not divide the number of devices, which is 4"),
        (plain, 4, None, r"test_stages.py:\d+ has only 3 layers"),
        (plain, 2, 9, "the batch has 8 examples"),
        (plain, 0, None, "--stages is 0"),
        (lambda w, x: layer(x, w.sum(0)), 2, None, "no scan over layers"),
        (batch_norm, 2, None, r"test_stages.py:\d+ is needed whole"),
        (iterating, 2, None, r"while loop at test_stages.py:\d+ runs inside the layers"),
    ],
)
def test_a_step_that_allows_no_pipeline_is_told_why(model, stages, microbatches, reason):
    with pytest.raises(BadInput, match=reason):
        with_stages(variant_of(training(model), draw(3, 4, 4), draw(8, 4)), stages, microbatches)


@pytest.mark.parametrize("choices", [(1, 1, 2), (2, 0, 2), (2, 2, 3), (2, 3, 2), (2, 1, 0)])
def test_choices_from_a_damaged_plan_file_are_refused(choices):
    with pytest.raises(PassDoesNotApply):
        variant_of(training(plain), draw(4, 4, 4), draw(8, 4)).then(PipelineStages(*choices, BATCH))


def test_a_pipeline_is_not_pipelined_again():
    pipeline = PipelineStages(2, 1, 2, BATCH)
    with pytest.raises(PassDoesNotApply, match="already"):
        variant_of(training(plain), draw(4, 4, 4), draw(8, 4)).then(pipeline).then(pipeline)


def test_a_stored_pipeline_replays_to_the_same_program():
    variant = variant_of(training(checkpointed), draw(4, 4, 4), draw(8, 4))
    candidate = with_stages(variant, 2, None).candidate(None)
    replayed = FunctionPlan.of(candidate).replay(variant)
    assert replayed.lower().hash == candidate.lower().hash
    assert "over 2 stages" in replayed.describe_rewrites()[0]


def test_a_rewrite_that_would_spoil_the_pipeline_is_passed_over():
    def model(ws, x):
        return lax.scan(jax.checkpoint(lambda x, w: (x + jax.nn.gelu(x @ w) @ w.T, None)), x, ws)[0]

    shapes = jax.ShapeDtypeStruct((4, 32, 512), np.float32), jax.ShapeDtypeStruct((6000, 32), np.float32)
    staged = with_stages(variant_of(training(model), *shapes, mesh={"x": 2}), 2, None)
    assert isinstance(best_candidate(staged, staged.least_bytes / 2).rewrites[-1], PipelineStages)


def test_a_sharding_that_the_planner_chose_does_not_say_where_the_examples_are():
    def loss(weights, x):
        def layer(x, w):
            h = x * jax.lax.rsqrt((x * x).mean(-1, keepdims=True) + 1e-3)
            return x + jax.nn.softmax((h @ w) @ h.mT) @ h, None

        return (jax.lax.scan(layer, x, weights)[0] ** 2).mean()

    step, arguments = jax.grad(loss), (draw(4, 16, 16), draw(6, 32, 16))
    found = meshcut.jit(step, jax.sharding.Mesh(jax.devices()[:4], ["d"]), stages=2)(*arguments)
    np.testing.assert_allclose(found, jax.jit(step)(*arguments), atol=1e-4)
