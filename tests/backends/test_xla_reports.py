"""The module that a worker runs reports its progress and checks its messages, whatever the target."""

import functools
import time
from dataclasses import replace

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax
from jax.sharding import PartitionSpec as P

from meshcut.backends import mlir
from meshcut.backends.accelerator import compiler
from meshcut.backends.emit import emit
from meshcut.backends.host.platform import HostPlatform
from meshcut.backends.jax import axes, build
from meshcut.backends.jax.build import collectives_for
from meshcut.backends.jax.monitors.status import REPORT_CALL, Status
from meshcut.backends.jax.reports import Reports
from meshcut.backends.jax.tiled import TiledCollectives
from meshcut.compiler import Options, compile_function
from meshcut.hardware.catalogue import TARGETS
from meshcut.hardware.target import Target
from meshcut.sharding import Kind, Mesh, Sharding, Transfer
from meshcut.spmd import Compute, PipelinedScan
from meshcut.spmd.program import needs_agreement
from tests.support.transfers import assert_delivered, draw_terms, source_blocks

H100 = TARGETS["h100"]


@pytest.fixture(autouse=True)
def without_compiler(monkeypatch):
    monkeypatch.setattr(compiler, "compiler_version", lambda target: "none 0")
    monkeypatch.setattr(compiler, "compile_module", lambda *_, **__: compiler.Report(device_bytes=1 << 20))


def compiled_for(target, function, *arguments, specs=None):
    return compile_function(function, arguments, {"x": 2}, specs, options=Options(target=target, cache=False))


def points_of(function, *arguments):
    program = compiled_for(H100, function, *arguments).program
    return list(Reports(collectives_for(program.mesh, H100, "cuda"), H100, "cuda").points(program).values())


def damage_on_device_1(monkeypatch, *names):
    """Flips the lowest bit of the first element that each of these collectives delivers to device 1."""
    for name in names:

        def damaging(block, axis_name, *more, deliver=getattr(lax, name), **options):
            arrived = deliver(block, axis_name, *more, **options)
            stays = deliver.__name__ == "ppermute" and all(sender == receiver for sender, receiver in more[0])
            if stays or jnp.issubdtype(arrived.dtype, jnp.floating):  # Only a module for real GPUs moves floats.
                return arrived
            is_first = (np.arange(arrived.size) == 0).reshape(arrived.shape)
            rank = lax.axis_index(jax.sharding.get_abstract_mesh().axis_names)
            return arrived ^ (is_first & (rank == 1)).astype(arrived.dtype)

        monkeypatch.setattr(lax, name, damaging)


def roll_then_loop(x, trips):
    return lax.fori_loop(0, trips, lambda _, x: jnp.sin(x), jnp.roll(x, 4))


def last_report(target, trips):
    program = compiled_for(target, roll_then_loop, np.ones(8, np.float32), np.int32(0), specs=(P("x"), P())).program
    collectives = collectives_for(program.mesh, target, "cpu", checksums=True)
    collectives.reports = Reports(collectives, target, "cpu")
    on_stacks = axes.on_stacks(emit(program, collectives), axes.stacked(program.mesh, jax.devices()[:2]))
    Status.forget()
    jax.block_until_ready(jax.jit(on_stacks)(np.ones((2, 4), np.float32), np.int32([trips] * 2)))
    return Status.latest()


def test_a_loop_reports_in_every_trip():
    short, long = last_report(H100, 1), last_report(H100, 101)
    assert long.reports >= short.reports + 100 and long.fault("step") is None


@pytest.mark.parametrize("target", [H100, Target()], ids=["h100", "cpu"])
def test_damage_is_reported_before_a_loop_that_may_be_long(monkeypatch, target):
    assert not last_report(target, 0).damaged
    damage_on_device_1(monkeypatch, "ppermute", "all_gather", "all_to_all")
    assert "damaged" in last_report(target, 0).fault("step").reason


@pytest.mark.parametrize("target", [H100, Target()], ids=["h100", "cpu"])
def test_on_a_cpu_every_collective_is_announced(target):
    """A worker that waited in one that is not would be taken for blocked."""
    compiled = compiled_for(target, lambda x: jnp.roll(x, 3) / x.sum(), np.ones(64, np.float32), specs=P("x"))
    module = build.lower(compiled.main.device_function, HostPlatform()).module
    with module.context:
        mlir.inline_calls(module)
    collectives = mlir.operations(module, *(f"stablehlo.{name}" for name in build.COLLECTIVES))
    calls = mlir.operations(module, "stablehlo.custom_call")
    reports = [call for call in calls if mlir.call_target(call) == REPORT_CALL]
    assert len(reports) >= 2 * len(collectives) > 4


def test_straight_code_reports_by_its_predicted_time():
    def chain(length):
        return lambda x: functools.reduce(jnp.matmul, [x] * length)

    small, large = (jax.ShapeDtypeStruct((size, size), jnp.bfloat16) for size in (256, 1 << 16))
    assert len(points_of(chain(9), small)) == 1
    assert len(points_of(chain(9), large)) >= 8


def test_a_gpu_compares_checksums_before_every_report_that_follows_a_message():
    """Otherwise reports would keep a slow step alive for as long as it took to reach the next comparison."""

    def roll_then_multiply(x, w):
        x = lax.with_sharding_constraint(jnp.roll(x, len(x) // 2, 0), P("x"))
        return lax.with_sharding_constraint(x @ w, P("x")) @ w

    large = jax.ShapeDtypeStruct((1 << 16, 1 << 16), jnp.bfloat16)
    program = compiled_for(H100, roll_then_multiply, large, large, specs=(P("x"), P())).program
    points = Reports(collectives_for(program.mesh, H100, "cuda"), H100, "cuda").points(program)
    first_matmul = next(each for each in points if isinstance(each, Compute) and each.op.name == "dot_general")
    assert points[first_matmul].compares


def test_a_gpu_compares_before_a_long_loop_in_the_test_of_a_while():
    """The devices agree only after the test, and its reports would keep a damaged step alive until then."""

    def function(x, trips):
        def goes_on(carry):
            return lax.fori_loop(0, trips, lambda _, count: 3 * count, carry[1]) < 2

        def swap(carry):
            return lax.with_sharding_constraint(carry[0][::-1], P("x")), carry[1] + 1

        return lax.while_loop(goes_on, swap, (x, 0))

    program = compiled_for(H100, function, np.ones((2, 1 << 15), np.int32), np.int32(0), specs=(P("x"), P())).program
    points = Reports(collectives_for(program.mesh, H100, "cuda"), H100, "cuda").points(program)
    test, _ = next(filter(needs_agreement, program.main.walk())).bodies
    assert points[test.instructions[0]].compares


def test_a_gpu_compares_at_every_report_of_a_layer_while_the_next_is_fetched():
    def layer(x, w):
        w = lax.with_sharding_constraint(w, P())
        return lax.with_sharding_constraint(jnp.tanh(jnp.tanh(x @ w) @ w) @ w, P("x")), None

    x, layers = (jax.ShapeDtypeStruct(shape, jnp.bfloat16) for shape in [(1 << 21, 1 << 15), (8, 1 << 15, 1 << 15)])
    specs, options = (P("x"), P(None, "x")), Options(target=H100, cache=False)
    program = compile_function(functools.partial(lax.scan, layer), [x, layers], {"x": 16}, specs, None, options).program
    points = Reports(collectives_for(program.mesh, H100, "cuda"), H100, "cuda").points(program)
    _, main, _ = next(each for each in program.main.walk() if isinstance(each, PipelinedScan)).bodies
    compares = [points[each].compares for each in main.instructions if each in points]
    assert len(compares) > 1 and all(compares)


def test_only_an_operation_that_is_predicted_to_be_long_may_be_given_longer():
    small, large = (jax.ShapeDtypeStruct((size, size), jnp.bfloat16) for size in (1 << 14, 1 << 17))
    assert not any(point.may_overrun for point in points_of(lambda x: x @ x, small))
    assert any(point.may_overrun for point in points_of(lambda x: x @ x, large))


def test_no_float_is_added_on_its_way_between_gpus():
    def sums(x, w):
        return (x @ w).sum(0), x.T @ x

    arguments = np.ones((64, 128), np.float32), np.ones((128, 8), np.float32)
    text = compiled_for(H100, sums, *arguments, specs=(P("x"), P())).stablehlo()
    with jax.interpreters.mlir.make_ir_context():
        module = jax.extend.mlir.ir.Module.parse(text)
        added = mlir.operations(module, "stablehlo.all_reduce", "stablehlo.reduce_scatter")
        assert {str(op.results[0].type) for op in added} == {"tensor<2xui32>"}


def test_a_while_counts_the_same_trips_for_every_target():
    def rolls(x, trips):
        pin = functools.partial(lax.with_sharding_constraint, shardings=P("x"))
        return lax.fori_loop(0, trips, lambda _, x: pin(jnp.roll(pin(x), len(x) // 2)), x)

    for function in (
        rolls,
        lambda x, _: lax.while_loop(lambda s: s[0] < 5, lambda s: (s[0] + 1, rolls(s[1], 3)), (0, x)),
    ):
        arguments = np.ones(1 << 16, np.float32), np.int32(0)
        cpu, *others = (
            compiled_for(target, function, *arguments, specs=(P("x"), P())).sent_bytes
            for target in (Target(), H100, TARGETS["tpu-v4"])
        )
        assert cpu > 1e6 and others == pytest.approx([cpu] * 2, rel=0.01)


MESH = Mesh.of({"x": 2, "y": 3, "z": 2})
X, Y, Z = MESH.sub_axes
WHOLE, TERMS = Sharding.replicated(2), Sharding(((), ()), (X, Y, Z))
TRANSFERS = [
    Transfer((12, 7), Sharding(((Z, X), (Y,))), WHOLE),
    Transfer((12, 7), Sharding(((X, Y), ())), Sharding(((), (X, Y)))),
    Transfer((12, 7), Sharding(((X,), (Z,))), Sharding(((Z,), (X,)))),
    Transfer((12, 7), TERMS, Sharding(((Z, X), (Y,)))),
    Transfer((3, 7), TERMS, WHOLE),
    Transfer((101, 7), TERMS, WHOLE),
]


@pytest.mark.parametrize("is_damaged", [False, True])
@pytest.mark.parametrize("transfer", TRANSFERS, ids=lambda transfer: transfer.kind.value)
def test_each_transfer_between_gpus_is_right_or_found_damaged(monkeypatch, transfer, is_damaged):
    assert transfer.kind is not Kind.EXCHANGE
    if is_damaged:
        damage_on_device_1(monkeypatch, "ppermute", "all_gather", "all_to_all")
    collectives = TiledCollectives(MESH, replace(H100, devices_per_machine=6), "cpu", checksums=True)
    terms = draw_terms(transfer, jnp.dtype(jnp.bfloat16), np.random.default_rng(0))

    def move(block):
        token, moved = collectives.transfer(collectives.start(), [(transfer, block)] * 2)
        return [*moved, *collectives.final_checks(token, may_diverge=False)]

    on_stacks = axes.on_stacks(move, axes.stacked(MESH, jax.devices()[: MESH.size]))
    *moved, agreed, intact = jax.device_get(jax.jit(on_stacks)(source_blocks(transfer, terms, MESH)))
    assert agreed.all() and intact.tolist() == [not is_damaged] * MESH.size
    for got in [] if is_damaged else moved:
        assert_delivered(transfer, terms, got, MESH)


def test_only_the_report_before_an_irregular_operation_says_that_it_may_overrun():
    x = jax.ShapeDtypeStruct((1024, 1024), jnp.float32)
    assert [point.may_overrun for point in points_of(lambda x: jnp.tanh(jnp.roll(x @ x, 1)), x)] == [False]
    assert [point.may_overrun for point in points_of(lambda x: lax.betainc(x, x, x @ x), x)] == [True]

    def sort_after_a_loop(x, trips):
        return lax.sort(lax.fori_loop(0, trips, lambda _, x: jnp.sin(x), x))

    *earlier, last = points_of(sort_after_a_loop, x, np.int32(3))
    assert last.may_overrun and not any(point.may_overrun for point in earlier)


def test_a_cpus_time_inside_collectives_is_counted_so_that_a_slow_machine_can_be_named():
    def waited_s_after(is_computing):
        before_s = Status.waited_s()
        Status(0, is_computing, False, False).posted().block_until_ready()
        time.sleep(0.05)
        Status(0, True, False, False).posted().block_until_ready()
        return Status.waited_s() - before_s

    assert waited_s_after(is_computing=False) >= 0.05
    assert waited_s_after(is_computing=True) == 0
