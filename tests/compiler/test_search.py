"""Checks the one search over rewrites and shardings: what it may refuse, what it prefers, and that it is repeatable."""

import dataclasses
import os
import re
from functools import partial
from types import SimpleNamespace

import jax
import jax.numpy as jnp
import msgspec
import numpy as np
import optax
import pytest
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.compiler import Options, compile_job
from meshcut.compiler.building import Builder, Built
from meshcut.compiler.frontier import Frontier, best_candidate
from meshcut.compiler.proposals.microbatches import with_microbatches
from meshcut.compiler.request import Request
from meshcut.compiler.search import _Search, search
from meshcut.compiler.variant import Variant
from meshcut.errors import BadInput, DoesNotFit
from meshcut.frontend.trace import trace_function, trace_job
from meshcut.hardware.target import Target
from meshcut.passes import FuseAttention, Microbatch, PipelineStages
from meshcut.planner.memory_budget import TIE
from meshcut.sharding import Mesh
from meshcut.support.units import parse_bytes
from tests.passes.support import as_written, draw


def residual_job(mesh, layers=32, rows=4096, width=2048, layer=lambda x, w: x + jnp.tanh(x @ w)):
    adam = optax.adam(1e-3)

    def init(key):
        weights = jax.random.normal(key, (layers, width, width))
        return weights, adam.init(weights)

    def step(state, x):
        gradient = jax.grad(lambda w: (jax.lax.scan(lambda x, w: (layer(x, w), None), x, w)[0] ** 2).mean())(state[0])
        update, moments = adam.update(gradient, state[1])
        return (state[0] + update, moments), {}

    shapes = jax.ShapeDtypeStruct((rows, width), np.float32)
    return meshcut.Job(mesh, init, lambda _: 0, step, {}, {"": P("data")}, batch_shapes=shapes)


def variant_of(job, target=Target()):
    return Variant.as_written(trace_job(job)["step"], Mesh.of(job.mesh), target)


def test_a_step_is_not_refused_although_two_microbatches_save_little_and_only_four_fit():
    job = residual_job({"data": 8})
    forced = compile_job(job, Options(memory=640 * 10**6, microbatches=4))
    free = compile_job(job, Options(memory=640 * 10**6))
    assert free.bundle.predicted_step_s <= 1.02 * forced.bundle.predicted_step_s


def test_microbatches_around_scanned_layers_hold_each_stack_of_activations_once():
    job = residual_job({"data": 2}, layers=8, rows=16384, width=512)
    whole, halved = (compile_job(job, Options(memory=10**11, microbatches=count)) for count in (1, 2))
    assert halved.bundle.peak_bytes < 1.15 * halved.main.estimated_bytes < 0.7 * whole.bundle.peak_bytes


@pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=True)
def test_the_estimate_of_memory_is_within_a_tenth_on_the_jax_engine():
    compiled = compile_job(residual_job({"data": 2}), Options(memory=10**11, microbatches=2, engine="jax"))
    assert compiled.bundle.peak_bytes < 1.1 * compiled.main.estimated_bytes


def test_a_plan_whose_estimate_is_low_is_not_taken_for_a_cap_that_only_its_estimate_fits():
    job, options = residual_job({"data": 2}), Options(memory=10**11, microbatches=2, engine="jax")
    cap_bytes = compile_job(job, options).bundle.peak_bytes - 10**6
    assert compile_job(job, dataclasses.replace(options, memory=cap_bytes)).bundle.peak_bytes <= cap_bytes


def test_a_refusal_says_that_only_the_given_number_of_microbatches_was_tried():
    job = residual_job({"data": 2}, layers=2, rows=64, width=32)
    with pytest.raises(DoesNotFit, match="Only plans with --microbatches 2 were tried"):
        compile_job(job, Options(memory=1000, microbatches=2))


def test_no_smaller_budget_and_no_forced_count_gives_a_faster_plan():
    root = variant_of(residual_job({"data": 4}, layers=8, rows=1 << 15, width=256), Target.for_machines(2))
    seconds = []
    for share in (0.15, 0.3, 0.6, 2):
        budget_bytes = share * root.least_bytes
        free = best_candidate(variant_of(residual_job({"data": 4}, 8, 1 << 15, 256), root.target), budget_bytes)
        forced = [best_candidate(with_microbatches(root, count), budget_bytes) for count in (1, 2, 8)]
        seconds += [each.predicted_s for each in forced if each.estimated_bytes <= budget_bytes]
        assert free.estimated_bytes <= budget_bytes and free.predicted_s <= 1.02 * min(seconds)
        seconds.append(free.predicted_s)


def test_microbatches_make_room_for_kept_activations_unless_the_links_are_unknown():
    def planned(target):
        layer = jax.checkpoint(lambda x, w: x + jnp.tanh(jnp.tanh(x @ w) @ w.T) @ w)
        root = variant_of(residual_job({"data": 4}, layers=8, rows=1 << 15, width=512, layer=layer), target)
        budget_bytes = 1.2 * root.least_bytes
        return best_candidate(root, budget_bytes), best_candidate(with_microbatches(root, 2), budget_bytes)

    free, forced = planned(Target(between=meshcut.Link(2e9), inside=meshcut.Link(2e9)))
    assert free.predicted_s <= 1.02 * forced.predicted_s
    free, forced = planned(Target())
    assert not any(isinstance(each, Microbatch) for each in free.rewrites) and forced.predicted_s < free.predicted_s


def test_a_faster_plan_that_just_misses_the_cap_is_tried_again_with_less_room():
    """The first build fits with room to spare, and the second, which would be faster, is 1% too large."""
    peaks, budgets = iter([850_000, 1_010_000, 990_000]), []

    def best(budget_bytes):
        budgets.append(budget_bytes)
        timeline = SimpleNamespace(seconds=10 if len(budgets) == 1 else 9)
        return SimpleNamespace(
            estimated_bytes=budget_bytes, is_frugal=False, lower=lambda: SimpleNamespace(timeline=timeline)
        )

    def build(candidate):
        seconds = candidate.lower().timeline.seconds
        times = {"predicted_step_s": seconds, "timeline_step_s": seconds}
        return Built({}, SimpleNamespace(peak_bytes=next(peaks), functions={}, **times))

    builder = SimpleNamespace(build=build, cap_bytes=10**6, with_room=lambda _: builder)
    builder.first_budget_bytes = lambda cap_bytes, _: 0.87 * cap_bytes
    search = _Search(variant_of(residual_job({"data": 2}, 2, 8, 8)), builder, 10**6)
    search.frontier.best, search._doubt_the_estimate = best, lambda: None
    next(search.attempts())
    assert search.use_the_room().bundle.peak_bytes == 990_000 and budgets[0] < budgets[2] < budgets[1]


def test_after_a_miss_the_fastest_finalist_that_holds_enough_less_stands_in(monkeypatch):
    def finalist(seconds, held_bytes):
        planned = SimpleNamespace(timeline=SimpleNamespace(seconds=seconds), program=SimpleNamespace(main=held_bytes))
        return SimpleNamespace(is_lowered=True, lower=lambda: planned)

    monkeypatch.setattr("meshcut.compiler.frontier.peak_bytes", lambda held_bytes: held_bytes)
    frontier = Frontier(variant_of(residual_job({"data": 2}, 2, 8, 8)))
    finalists = [finalist(*each) for each in [(100, 55), (100.5, 54), (101, 45), (101.5, 40), (103, 20)]]
    frontier._candidates = dict(enumerate(finalists))
    assert [frontier.leaner_finalist(finalists[0], excess) for excess in (8, 12, 30)] == [*finalists[2:4], None]


def test_of_plans_that_tie_the_one_that_sends_least_is_taken():
    """Arithmetic takes so long here that every plan ties, and the fastest one sends more to touch less memory."""
    target = Target(flops_per_s=1e8, memory_bytes_per_s=1e9)
    root = variant_of(residual_job({"data": 4}, layers=4, width=512), target).frozen()
    frontier = Frontier(root)
    frontier.explore(None)
    solutions = root.solutions
    solutions.within(0.8 * solutions.fastest.peak_bytes)
    ties = [each for each in solutions.found if each.seconds <= (1 + TIE) * solutions.fastest.seconds]
    received = [solutions.solver.received_bytes(each.choice) for each in ties]
    assert min(received) < max(received)
    assert solutions.solver.received_bytes(solutions.solver.choice_of(frontier.best(None).strategies)) == min(received)


def test_microbatches_are_refused_if_their_passes_would_multiply_the_code():
    def loss(weights, x):
        for w in weights:
            x = jnp.tanh((x @ w - (x @ w).mean(0)) * jax.lax.rsqrt((x @ w).var(0)))
        return (x**2).mean()

    with pytest.raises(BadInput, match=r"would take \d+ passes, and \d+ times its code"):
        with_microbatches(as_written(jax.grad(loss), [draw(4, 4)] * 16, draw(8, 4)), 2)


@pytest.mark.parametrize("bytes_per_s", [1e6, 1e11])
def test_stages_that_the_search_may_try_are_taken_only_where_they_are_faster(bytes_per_s):
    inside, link = meshcut.Link(1e12, 0), meshcut.Link(bytes_per_s, 0)
    job = residual_job({"data": 2}, 16, 256, 1024, lambda x, w: jnp.tanh(jnp.einsum("bi,oi->bo", x, w)))
    root = variant_of(job, Target(1, inside, link, 1e9, 1e12))
    best = best_candidate(dataclasses.replace(root, may_pipeline=True), None)
    assert any(isinstance(each, PipelineStages) for each in best.rewrites) == (bytes_per_s == 1e6)


def test_one_core_finds_the_same_plan_as_many():
    def planned():
        job = residual_job({"data": 8, "model": 4}, layers=8, layer=jax.checkpoint(lambda x, w: jnp.tanh(x @ w) @ w.T))
        root = variant_of(job, Target.for_machines(4))
        best = Frontier(root).best(1.3 * root.least_bytes)
        return best.rewrites, best.strategies, best.optimality_gap

    cores, on_many = os.sched_getaffinity(0), planned()
    os.sched_setaffinity(0, {min(cores)})
    try:
        assert planned() == on_many
    finally:
        os.sched_setaffinity(0, cores)


def test_the_most_microbatches_are_built_before_a_refusal_whatever_the_estimate_says(monkeypatch):
    job = residual_job({"data": 2}, layers=8, rows=64, width=16, layer=lambda x, w: jnp.tanh(x[..., None] * w).sum(1))
    cap_bytes = compile_job(job, Options(memory=None, microbatches=64)).peak_bytes
    monkeypatch.setattr("meshcut.compiler.variant_tree.MEMORY_SAVERS", (lambda variant, budget_bytes: (),))
    assert "microbatches" in compile_job(job, Options(memory=cap_bytes)).bundle.rewrites[0]


def test_a_cap_that_fits_with_one_example_in_each_microbatch_needs_no_flag():
    """With 12 examples, going from 4 microbatches to 8 saves too little, and the frontier never reaches 12."""

    @jax.custom_vjp
    def clip(x):
        return x

    clip.defvjp(lambda x: (x, None), lambda _, g: (g / (1e-3 + jnp.linalg.norm(g, axis=-1, keepdims=True)) * 1e-3,))

    def loss(w, x):
        return (jax.lax.scan(lambda x, w: (clip(x + 0.1 * jnp.tanh(x @ w)), None), x, w)[0] ** 2).mean()

    mesh = jax.sharding.Mesh(np.reshape(jax.devices()[:4], (2, 2)), ("data", "model"))
    step = meshcut.jit(jax.value_and_grad(loss), mesh, (None, jax.P("data")), memory=350_000)
    assert step.plan(np.zeros((27, 32, 32), np.float32), np.zeros((12, 96, 32), np.float32)).peak_bytes <= 350_000


def planned_peak(step, shapes, cap_bytes, **flags):
    """Returns whether a function fits under a cap on four devices, and its peak or else the cap that is suggested."""
    mesh = jax.sharding.Mesh(np.reshape(jax.devices()[:4], (2, 2)), ("data", "model"))
    try:
        return True, meshcut.jit(step, mesh, (None, jax.P("data")), memory=cap_bytes, **flags).plan(*shapes).peak_bytes
    except meshcut.DoesNotFit as refusal:
        return False, parse_bytes(re.search(r"raise the cap to (.*) with", str(refusal))[1])


def test_the_cap_that_a_refusal_suggests_fits_and_so_does_a_larger_one():
    def loss(w, x):
        def layer(carry, w):
            y = jnp.tanh(carry[0] @ w)
            return (carry[0] + 0.1 * y, 0.9 * carry[1] + y.mean((0, 1))), None

        return sum((each**2).mean() for each in jax.lax.scan(layer, (x, jnp.ones(32)), w)[0])

    shapes = np.zeros((10, 32, 32), np.float32), np.zeros((4, 288, 32), np.float32)
    planned = partial(planned_peak, jax.value_and_grad(loss), shapes, microbatches=1)
    fits, suggested_bytes = planned(1000)
    assert not fits and planned(suggested_bytes)[0] and planned(int(1.03 * suggested_bytes))[0]


def test_a_plan_that_fits_by_luck_under_one_cap_is_found_under_every_larger_one():
    """Here every plan needs 48 MB once it is built, except those of the search for a cap of 40 MB."""
    function = trace_function(lambda x: jnp.sin(x), [jax.ShapeDtypeStruct((3_500_000,), "f4")], {"data": 1}, None, None)

    class Lucky(Builder):
        def build(self, candidate):
            bundle = SimpleNamespace(
                peak_bytes=40e6 if self.room_bytes == 40e6 else 48e6,
                predicted_step_s=0,
                timeline_step_s=0,
                functions={},
            )
            return Built({"call": candidate.lower()}, bundle)

    def fits(cap_bytes):
        request = Request(function, Mesh.of({"data": 1}), Options(cache=False), names_boundary=False)
        return search(request, Lucky({}, "jax", None, {}, cap_bytes)).bundle.peak_bytes <= cap_bytes

    assert [fits(megabytes * 10**6) for megabytes in (30, 40, 43, 45, 47, 48)] == [False] + [True] * 5


def peak_if_one_cap_is_lucky(cap_bytes, lucky_bytes=48e6):
    """Here every plan needs 48 MB once it is built, except those of the search for the lucky cap."""
    function = trace_function(lambda x: jnp.sin(x), [jax.ShapeDtypeStruct((3_500_000,), "f4")], {"data": 1}, None, None)

    class Lucky(Builder):
        def build(self, candidate):
            peak_bytes = 30_000_000 if self.room_bytes == lucky_bytes else 48_000_000
            bundle = SimpleNamespace(peak_bytes=peak_bytes, predicted_step_s=0, timeline_step_s=0, functions={})
            return Built({"call": candidate.lower()}, bundle)

    request = Request(function, Mesh.of({"data": 1}), Options(cache=False), names_boundary=False)
    return search(request, Lucky({}, "jax", None, {}, cap_bytes)).bundle.peak_bytes


def test_no_cap_is_refused_that_the_plan_for_the_suggested_cap_would_fit():
    peaks = [peak_if_one_cap_is_lucky(megabytes * 10**6) for megabytes in (29, 30, 31, 48)]
    assert peaks == [30_000_000] * 4


def test_the_plan_for_a_suggested_cap_is_not_sped_up_again_for_the_next_suggestion(monkeypatch):
    monkeypatch.setattr(_Search, "speed_up", lambda *_: pytest.fail("It was the fastest under a larger cap."))
    assert [peak_if_one_cap_is_lucky(cap_bytes) for cap_bytes in (29 * 10**6, 31 * 10**6)] == [30e6] * 2


@pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=True)
def test_no_cap_is_refused_that_the_plan_for_a_much_larger_cap_would_fit():
    assert peak_if_one_cap_is_lucky(31 * 10**6, 80e6) == peak_if_one_cap_is_lucky(80 * 10**6, 80e6)


def test_a_step_is_not_refused_if_it_fits_with_a_loop_that_seemed_not_to_pay():
    """The loop saves under 64 bytes for each operation, but XLA fuses them into one."""

    def long_chain(x):
        products = x[:, None] * x
        for _ in range(100):
            products = jnp.sin(products)
        return products @ x

    mesh, x = jax.sharding.Mesh(jax.devices()[:1], ("data",)), np.ones(32, np.float32)
    compiled = meshcut.jit(long_chain, mesh, memory=4000).lower(x).compile()
    assert compiled.plan.peak_bytes <= 4000
    np.testing.assert_allclose(compiled(x), long_chain(x), rtol=1e-5)


def lookup_job():
    table = np.random.default_rng(0).standard_normal((2_000_000, 4), np.float32)

    def step(w, ids):
        def loss(w):
            return (jnp.tanh((jnp.tanh(ids.reshape(-1, 1) * w[0]) + jnp.asarray(table)[ids.ravel()]) @ w) ** 2).mean()

        return w - 0.01 * jax.grad(loss)(w), {}

    ids = np.ones((8192, 64), np.int32)
    return meshcut.Job({"data": 2}, lambda key: jnp.eye(4), lambda _: ids, step, batch_rules={"": P("data")})


def test_a_step_that_closes_over_a_table_fits_without_a_flag_and_its_refusal_counts_no_slices_of_the_table():
    forced_bytes = compile_job(lookup_job(), Options(memory=None, microbatches=16)).peak_bytes
    compiled = compile_job(lookup_job(), Options(memory=int(1.05 * forced_bytes)))
    assert all(getattr(each, "count", 1) <= 16 for each in compiled.main.rewrites)
    assert compile_job(lookup_job(), Options(replay=compiled.plan_file)).bundle.plan_hash == compiled.bundle.plan_hash
    with pytest.raises(meshcut.DoesNotFit) as refusal:
        compile_job(lookup_job(), Options(memory=30 * 10**6))
    assert parse_bytes(re.search(r"raise the cap to (.*) with", str(refusal.value))[1]) <= forced_bytes


def test_a_step_whose_buffers_outweigh_its_arrays_does_not_get_one_microbatch_for_each_row():
    """The estimate then says little, and the only plan that it is sure of has 1,500 microbatches."""

    def step(weights, x):
        def loss(weights):
            return (jax.lax.scan(lambda y, w: (y + 0.1 * jnp.tanh(y @ w), None), x, weights)[0] ** 2).mean()

        return weights - jax.grad(loss)(weights), {}

    init, rows = partial(jax.random.normal, shape=(4, 256, 256)), np.ones((1500, 256), np.float32)
    job = meshcut.Job(
        {"data": 2, "model": 2}, init, lambda _: rows, step, {"": P(None, "data", "model")}, {"": P("data")}
    )
    most = compile_job(job, Options(memory=None, microbatches=1500)).bundle
    for room_bytes in (0, 2_000_000):
        found = compile_job(job, Options(memory=most.peak_bytes + room_bytes)).bundle
        assert found.predicted_step_s < most.predicted_step_s / 4


def test_a_step_that_only_the_smallest_plans_fit_gets_no_more_microbatches_than_it_needs(monkeypatch):
    monkeypatch.setattr("meshcut.compiler.variant_tree.MEMORY_SAVERS", (lambda variant, budget_bytes: (),))
    step = jax.grad(lambda w, x: jnp.tanh(x @ w).mean())
    shapes = jax.ShapeDtypeStruct((16, 4096), "f4"), jax.ShapeDtypeStruct((4096, 16), "f4")
    plan = meshcut.jit(step, {"data": 1}, memory="20MB").plan(*shapes)
    assert plan.peak_bytes <= 20e6 and all(getattr(each, "count", 1) <= 32 for each in plan.compiled.main.rewrites)


@pytest.mark.parametrize(("function", "rows"), [(lambda x: None, 8), (lambda x: x + 1, 0)])
def test_a_function_that_holds_no_bytes_fits_a_cap(function, rows):
    meshcut.jit(function, {"data": 2}, memory="1GB").plan(np.ones((rows, 8), np.float32))


def test_a_cap_below_the_kernels_workspace_is_not_refused_on_a_mesh_of_jaxs():
    mesh, x = jax.sharding.Mesh(jax.devices()[:1], ("data",)), np.ones((32, 8), np.float32)
    jitted = meshcut.jit(lambda x: jax.nn.softmax(x @ jnp.sin(x).T) @ x, mesh, memory=100_000)
    assert jitted.lower(x).compile().plan.peak_bytes <= 100_000


def test_attention_is_left_as_written_if_only_that_fits(monkeypatch):
    def attending(x, w):
        return jax.nn.softmax((x @ w) @ x.T) @ x

    job, build = residual_job({"data": 1}, layers=1, rows=128, width=32, layer=attending), Builder.build
    fused = compile_job(job, Options(cache=False))
    assert FuseAttention() in fused.main.rewrites
    too_large = Built(fused.functions, msgspec.structs.replace(fused.bundle, peak_bytes=2 * 10**8))

    def build_unless_fused(builder, candidate):
        return too_large if FuseAttention() in candidate.rewrites else build(builder, candidate)

    monkeypatch.setattr(Builder, "build", build_unless_fused)
    assert FuseAttention() not in compile_job(job, Options(memory=10**8, cache=False)).main.rewrites
