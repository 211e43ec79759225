"""Mixtures of experts lose their sort wherever that is safe, and give the same answers under any routing and split."""

import random
from unittest import mock

import jax
import jax.numpy as jnp
import numpy as np
import pytest

from meshcut.backends.jax.virtual import VirtualMesh, poison_padding
from meshcut.passes import (
    AddReshardPoints,
    Microbatch,
    PassDoesNotApply,
    PipelineStages,
    RematerializeScans,
    RouteBiases,
    RouteExperts,
    run_passes,
)
from meshcut.passes.routing import biases, still_sorted
from meshcut.rules.rounding import name_of
from meshcut.rules.routing.exchange import Exchange
from meshcut.sharding import Kind, Mesh
from meshcut.spmd.program import Compute
from tests.fuzz import experts
from tests.passes import mixtures
from tests.passes.mixtures import Mixture, arguments
from tests.passes.support import as_written, draw
from tests.support.partitioned import (
    QUICK_COMPILE,
    assert_all_close,
    problem_for,
    run_on_one_device,
    run_poisoned,
)

MESH = {"x": 3, "y": 2}
SPELLINGS = [
    Mixture(is_scanned=True),
    Mixture("one_hot", "repeat", "split", "matrix", is_checkpointed=True),
    Mixture("sorted", "table", "bias", "inverse", 3, is_scanned=True, is_checkpointed=True),
    Mixture("offsets", "custom", "shared_bias", "custom", is_scanned=True),
    Mixture(activation="norm", combine="set", choices=1),
    Mixture(combine="segments"),
]


def routed(mixture, given, *rewrites):
    return run_passes(as_written(mixture, *given).graph, [RouteExperts(), *rewrites])


def names(graph):
    return [op.name for op in graph.walk()]


def program_of(graph, **options):
    return mixtures.with_split_blocks(problem_for(graph, MESH, None, None), random.Random(len(names(graph))), **options)


def assert_same(program, mixture, given, rtol=1e-4):
    assert_all_close(run_poisoned(program, jax.tree.leaves(given)), run_on_one_device(mixture, given), rtol, "")


@pytest.mark.parametrize("mixture", SPELLINGS, ids=lambda each: each.combine)
def test_each_spelling_loses_its_sort_and_runs_in_microbatches(mixture):
    given = arguments()
    graph = routed(mixture, given, Microbatch(2, ((5, 0),)))
    assert {"sort", "ragged_dot_general"}.isdisjoint(names(graph))
    assert {op.operands[2].shape for op in graph.walk() if "routed" in op.name} == {(21 * mixture.choices,)}
    assert_same(program_of(graph), mixture, given)


@pytest.mark.parametrize("sizes", mixtures.OTHER_SIZES)
def test_sizes_that_need_not_be_the_counts_keep_their_meaning(sizes):
    mixture, given = Mixture(sizes, activation="shared_bias"), arguments()
    graph = routed(mixture, given)
    assert "sort" in names(graph) and "ragged_dot_general" not in names(graph)
    assert_same(program_of(graph), mixture, given)


@pytest.mark.parametrize(
    "change",
    [{"combine": each} for each in mixtures.WRONG_COMBINES]
    + [{"activation": each} for each in mixtures.WRONG_ACTIVATIONS],
    ids=str,
)
def test_code_that_depends_on_the_order_is_left_alone(change):
    graph = as_written(Mixture(**change), *arguments()).graph
    with pytest.raises(PassDoesNotApply):
        run_passes(graph, [RouteExperts()])
    assert any("may depend on the order" in reason for reason in still_sorted(graph).values())


def test_recomputation_and_gradients_share_one_block():
    graph = routed(Mixture(is_scanned=True), arguments(), RematerializeScans((0,)))
    blocks = [
        op.params["block"] for op in problem_for(graph, MESH, None, None).graph.walk() if op.name == "expert_block"
    ]
    assert [(len(each.matmuls), each.row_arrays) for each in blocks] == [(2, 1), (6, 2)]


def test_the_gradients_of_the_weights_are_made_where_they_were():
    written = as_written(Mixture(), *arguments()).graph
    before, after = (
        [op.results[0].shape for op in graph.walk() if "dot" in op.name or "outer" in op.name]
        for graph in (written, run_passes(written, [RouteExperts()]))
    )
    assert before == after


def test_pipeline_stages_have_blocks_too():
    mixture, given = Mixture(is_scanned=True, is_checkpointed=True), arguments()
    graph = routed(mixture, given, PipelineStages(2, 1, 3, ((5, 0),)))
    staged = [name_of(op) for op in run_passes(graph, [AddReshardPoints()]).walk() if op.name == "per_stage"]
    assert staged.count("expert_block") >= 2 and "routed_dot" not in staged
    assert_same(program_of(graph), mixture, given)


@pytest.mark.parametrize("rewrite", [Microbatch(4, ((5, 0),)), PipelineStages(2, 1, 4, ((5, 0),))], ids=str)
def test_the_microbatches_of_a_mixture_need_not_divide_its_batch(rewrite):
    mixture, given = Mixture(activation="bias", is_scanned=True, is_checkpointed=True), arguments()
    assert_same(program_of(routed(mixture, given, rewrite)), mixture, given)


def along(dim):
    """Gives the whole mesh to one dimension of a block's matrices."""

    def split(node, drawn):
        matrices = [port for port, each in enumerate(node.op.operands) if each.rank == 3 and each.shape[1] > 1]
        (slot,) = node.rule.ports[matrices[0]].dims[dim]
        sub_axes = Mesh.of(MESH).sub_axes
        return tuple(sub_axes if each == slot else () for each in range(len(drawn)))

    return split


@pytest.mark.parametrize(
    ("grouping", "lending"), list(zip(mixtures.GROUPINGS * 2, sorted(mixtures.LENDINGS * 2), strict=True))
)
def test_all_to_alls_drop_no_token_however_uneven_the_routing(grouping, lending):
    mixture = Mixture(is_checkpointed=True)
    program = program_of(routed(mixture, arguments(length=40)), split=along(0))
    sent = {each.kind for step in program.main.instructions if isinstance(step, Compute) for each, _ in step.transfers}
    assert Kind.ALL_TO_ALL in sent
    on_the_mesh = VirtualMesh(program, poison_padding, QUICK_COMPILE)
    for favour, empty in [(mixtures.EVEN, 0), (mixtures.SKEWED, 1), (mixtures.ALL_TO_THE_LAST, 3)]:
        given = arguments(favour, length=40)
        wanted = run_on_one_device(mixture, given)
        assert (wanted[1] == 0).sum() == empty
        with mixtures.running_by(grouping, lending):
            assert_all_close(on_the_mesh(*jax.tree.leaves(given)), wanted, 1e-4, str(favour))


def blocks_of(graph):
    return [op for op in run_passes(graph, [AddReshardPoints()]).walk() if name_of(op) == "expert_block"]


@pytest.mark.parametrize("bias", mixtures.BIASES)
def test_biases_are_looked_up_and_summed_inside_the_blocks(bias):
    mixture, given = Mixture(activation="bias", bias=bias, is_scanned=True, is_checkpointed=True), arguments()
    plain, graph = routed(mixture, given), routed(mixture, given, RouteBiases())
    assert [op.params["block"].row_arrays for op in blocks_of(plain)] == [2, 3]
    assert [op.params["block"].row_arrays for op in blocks_of(graph)] == [1, 2]
    assert [sum(each.rank == 2 for each in op.results) for op in blocks_of(graph)] == [1, 2]
    assert_same(program_of(graph), mixture, given)


@pytest.mark.parametrize("grouping", mixtures.GROUPINGS)
def test_a_float32_bias_of_bfloat16_experts_gets_a_gradient_in_float32(grouping):
    def loss(bias, w, x, chosen):
        chosen = jnp.clip(chosen, 0, 4)
        order, sizes = jnp.argsort(chosen), jnp.bincount(chosen, length=5)
        results = jax.lax.ragged_dot(x[order], w, sizes) + bias[chosen[order]].astype(x.dtype)
        return jnp.sum(results[jnp.argsort(order)] * x, dtype=np.float32)

    narrow = [each.astype(jnp.bfloat16) for each in (draw(5, 7, 7), draw(500, 7))]
    given, step = (draw(5, 7), *narrow, np.arange(500, dtype="i") ** 2 % 5), jax.value_and_grad(loss, (0, 1, 2))
    graph = routed(step, given, RouteBiases())
    assert sum(op.params.get("is_bias", 0) for op in graph.walk()) == 2
    with mixtures.running_by(grouping, 0):
        got, wanted = run_poisoned(program_of(graph, split=along(0)), given), run_on_one_device(step, given)
    assert_all_close(got, wanted, 0.03, "")
    np.testing.assert_allclose(got[1], wanted[1], rtol=1e-4, atol=1e-4)


def test_a_bias_goes_with_its_matmul_when_the_rows_leave_the_block_in_between():
    mixture, given = Mixture(activation="norm", bias="indexed"), arguments()
    graph = routed(mixture, given, RouteBiases())
    forward = [op.params["block"] for op in blocks_of(graph)][:2]
    assert [(len(each.matmuls), each.row_arrays) for each in forward] == [(1, 1), (2, 1)]
    assert_same(program_of(graph), mixture, given)


@pytest.mark.parametrize("grouping", mixtures.GROUPINGS)
def test_a_lookup_of_biases_can_be_a_block_by_itself(grouping):
    given = draw(5, 7), np.arange(60, dtype="i") ** 2 % 5
    with mixtures.running_by(grouping, 0):
        program = program_of(as_written(biases._looked_up, *given).graph)
        np.testing.assert_array_equal(run_poisoned(program, given)[0], given[0][given[1]])


@pytest.mark.parametrize("lookup", mixtures.OTHER_LOOKUPS)
def test_other_lookups_stay_as_they_are(lookup):
    assert not RouteBiases.applies_to(routed(Mixture(bias=lookup), arguments()))


@pytest.mark.parametrize("dim", [0, 1])
@pytest.mark.parametrize(("grouping", "lending"), list(zip(mixtures.GROUPINGS, mixtures.LENDINGS, strict=True)))
def test_biases_follow_their_experts_however_they_are_split_and_lent(grouping, lending, dim):
    mixture = Mixture(activation="bias", bias="indexed", is_checkpointed=True)
    program = program_of(routed(mixture, arguments(length=40), RouteBiases()), split=along(dim))
    on_the_mesh = VirtualMesh(program, poison_padding, QUICK_COMPILE)
    for given in (arguments(favour, length=40) for favour in (mixtures.SKEWED, mixtures.ALL_TO_THE_LAST)):
        with mixtures.running_by(grouping, lending):
            assert_all_close(on_the_mesh(*jax.tree.leaves(given)), run_on_one_device(mixture, given), 1e-4, "")


@pytest.mark.parametrize("rewrite", [Microbatch(4, ((5, 0),)), PipelineStages(2, 1, 4, ((5, 0),))], ids=str)
def test_biases_run_in_uneven_microbatches(rewrite):
    mixture, given = Mixture(activation="bias", bias="taken", is_scanned=True), arguments()
    assert_same(program_of(routed(mixture, given, RouteBiases(), rewrite)), mixture, given)


def test_only_a_busy_expert_is_lent_and_its_rows_keep_their_bits(monkeypatch):
    def layer(w, x, chosen):
        chosen = jnp.clip(chosen, 0, 11)
        order, sizes = jnp.argsort(chosen), jnp.bincount(chosen, length=12)
        return jax.lax.ragged_dot(x[order], w, sizes)[jnp.argsort(order)]

    def choose(*given, usual=Exchange._choose):
        lent, trips = usual(*given)
        jax.debug.callback(lambda lent, trips: made.add((int(lent[0]), *trips.tolist())), lent, trips)
        return lent, trips

    monkeypatch.setattr(Exchange, "_choose", choose)
    made, even = set(), np.arange(576, dtype="i") % 12
    w, x, skewed = draw(12, 16, 16), np.tile(draw(12, 16), (48, 1)), np.where(even < 3, 7, even).astype("i")
    on_the_mesh = VirtualMesh(program_of(routed(layer, (w, x, even)), split=along(0)), poison_padding, QUICK_COMPILE)
    (sent,) = on_the_mesh(w, x, even)
    assert made == {(-1, 0, 0)}
    made.clear()
    (kept,) = on_the_mesh(w, x, skewed)
    assert made == {(7, 1, 0)}
    np.testing.assert_array_equal(kept[even >= 3], sent[even >= 3])
    assert_all_close([kept], run_on_one_device(layer, (w, x, skewed)), 1e-5, "")


def gated(weights, x, chosen):
    def loss(weights, x):
        order, sizes = jnp.argsort(chosen), jnp.bincount(chosen, length=5)
        gate, up = (jax.lax.ragged_dot(x[order], each, sizes) for each in weights[:2])
        results = jax.lax.ragged_dot(jax.nn.silu(gate) * up, weights[2], sizes)[jnp.argsort(order)]
        return jnp.sum(results * x, dtype=np.float32)

    return jax.value_and_grad(jax.checkpoint(loss), (0, 1))(weights, x)


@pytest.mark.parametrize("dim", range(3))
@pytest.mark.parametrize("grouping", mixtures.GROUPINGS[:2])
def test_bfloat16_along_each_dimension_with_experts_that_do_not_exist(dim, grouping):
    weights = [draw(5, 7, 11), draw(5, 11, 7).mT, draw(5, 11, 7)[::-1]]
    given = (
        *jax.tree.map(lambda x: x.astype(jnp.bfloat16), (weights, draw(50, 7))),
        np.arange(50, dtype="i") ** 2 % 9 - 1,
    )
    with mixtures.running_by(grouping, 0):
        assert_same(program_of(routed(gated, given), split=along(dim)), gated, given, rtol=0.03)


@pytest.mark.parametrize("seed", range(2))
def test_a_mixture_that_keeps_its_sort_gets_the_grouped_kernel_too(seed):
    weights = [draw(5, 7, 11), draw(5, 11, 7).mT, draw(5, 11, 7)[::-1]]
    given = *jax.tree.map(lambda x: x.astype(jnp.bfloat16), (weights, draw(50, 7))), np.arange(50, dtype="i") ** 2 % 7
    program = mixtures.with_split_blocks(
        problem_for(as_written(gated, *given).graph, MESH, None, None), random.Random(seed)
    )
    with mock.patch.object(mixtures, "_grouped", wraps=mixtures._grouped) as kernel, mixtures.running_by("grouped", 0):
        assert_same(program, gated, given, rtol=0.03)
    assert kernel.call_count == sum(name == "ragged_dot_general" for name in names(as_written(gated, *given).graph))


@pytest.mark.parametrize("seed", [*range(1, 8), *range(16, 32, 3)])
def test_drawn_mixtures_and_their_mutations(seed):
    assert experts.run_seed(seed) in ("routed", "left alone")
