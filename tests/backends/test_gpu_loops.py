"""FSDP's loop over layers as GPUs run it: two layers a trip, with packed messages in flight between the trips."""

from dataclasses import replace

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax
from jax.sharding import PartitionSpec as P

from meshcut.backends import blocks
from meshcut.backends.jax import axes, tiled
from meshcut.backends.jax.primitives import CheckedPrimitives
from meshcut.backends.jax.virtual import VirtualMesh, poison_padding
from meshcut.hardware.catalogue import TARGETS
from meshcut.hardware.target import Link
from meshcut.jax_compat import abstract_mesh
from meshcut.spmd import PipelinedScan, Stream, overlap
from tests.support.partitioned import QUICK_COMPILE, assert_all_close, planned_program, problem_of, run_on_one_device

MESH = {"data": 2, "model": 3}
TARGET = replace(TARGETS["h100"], devices_per_machine=3, flops_per_s=1e9, inside=Link(1e9, 0), between=Link(1e8, 0))
WEIGHTS = [P(None, "data", "model"), P(None, "model", "data"), P(None, "data", "model")]


def loss(weights, x):
    def layer(x, weights):
        up, down, mix = (lax.with_sharding_constraint(each, P()) for each in weights)
        return lax.with_sharding_constraint(jnp.tanh(jnp.tanh(x @ up) @ down) @ mix, P(("data", "model"))), None

    return jnp.square(lax.scan(jax.checkpoint(layer), x, weights)[0]).sum()


def gradients(x, *weights):
    with jax.sharding.use_abstract_mesh(abstract_mesh(MESH)):
        return jax.grad(loss)(weights, x)


def pipelined(monkeypatch, layers, width, hidden):
    """Returns the gradients' program on virtual devices, and its arguments."""
    monkeypatch.setattr(overlap, "MEMORY_FRACTION", 10)
    shapes = (1200, width), (layers, width, hidden), (layers, hidden, width), (layers, width, width)
    arguments = [np.random.default_rng(0).normal(0, width**-0.5, shape).astype(np.float32) for shape in shapes]
    problem = problem_of(gradients, arguments, MESH, [P(("data", "model")), *WEIGHTS], WEIGHTS)
    program = planned_program(problem, TARGET, overlaps=True)
    loops = [each.bodies for each in program.main.walk() if isinstance(each, PipelinedScan)]
    assert loops[0][0].instructions and loops[-1][2].instructions, "Weights must be prefetched, and gradients drained."
    return VirtualMesh(program, poison_padding, QUICK_COMPILE, TARGET), arguments


def is_intact(virtual, arguments):
    """Returns each device's verdict on the checksums. The function must have been called already."""
    program = virtual.program
    stacks = [blocks.split(a, p.sharding, program.mesh) for a, p in zip(arguments, program.main.params, strict=True)]
    return np.asarray(virtual.function(*jax.device_put(stacks, virtual.sharding))[-1])


@pytest.mark.parametrize(("layers", "width", "hidden", "join_bytes"), [(4, 96, 192, 50_000), (5, 67, 70, 1 << 20)])
def test_the_gradients_are_those_of_one_device(monkeypatch, layers, width, hidden, join_bytes):
    """The first case has messages of both kinds. The second has padding, and a layer that is left over."""
    monkeypatch.setattr(tiled, "JOIN_BYTES", join_bytes)
    virtual, arguments = pipelined(monkeypatch, layers, width, hidden)
    assert_all_close(virtual(*arguments), run_on_one_device(gradients, arguments), None, "")
    assert is_intact(virtual, arguments).all()


def test_stacks_that_are_gathered_once_for_both_passes_travel_inside_the_first(monkeypatch):
    def kept_gathered(x, *weights):
        with jax.sharding.use_abstract_mesh(abstract_mesh(MESH)):
            return jax.grad(lambda own: loss([lax.with_sharding_constraint(each, P()) for each in own], x))(weights)

    monkeypatch.setattr(overlap, "MEMORY_FRACTION", 10)
    shapes = (240, 96), (4, 96, 192), (4, 192, 96), (4, 96, 96)
    arguments = [np.random.default_rng(0).normal(0, 0.1, shape).astype(np.float32) for shape in shapes]
    problem = problem_of(kept_gathered, arguments, MESH, [P(("data", "model")), *WEIGHTS], WEIGHTS)
    program = planned_program(problem, TARGET, overlaps=True)
    (forward,) = (each for each in program.main.walk() if isinstance(each, PipelinedScan) and not each.op.reverse)
    assert forward.bodies[0].instructions and not any(isinstance(each, Stream) for each in program.main.walk())
    virtual = VirtualMesh(program, poison_padding, QUICK_COMPILE, TARGET)
    assert_all_close(virtual(*arguments), run_on_one_device(kept_gathered, arguments), None, "")


@pytest.mark.parametrize("reverse", [False, True])
def test_a_plain_scan_stacks_arrays_of_every_kind(reverse):
    def stacked(x):
        def step(total, row):
            key, values = row
            made = jax.random.fold_in(key, 1), values > total, values.astype(jnp.int4), values[:0], 1.5, total.sum()
            return total + values, made

        keys, signs, nibbles, *others = lax.scan(step, x[0], (jax.random.split(jax.random.key(0), 5), x), 5, reverse)[1]
        return jax.random.key_data(keys), signs, nibbles.astype(np.int32), *others

    arguments = [np.arange(-20, 15, dtype=np.float32).reshape(5, 7) / 4]
    program = planned_program(problem_of(stacked, arguments, MESH, [P(None, "model")], None), TARGET, overlaps=True)
    virtual = VirtualMesh(program, poison_padding, QUICK_COMPILE, TARGET)
    assert_all_close(virtual(*arguments), run_on_one_device(stacked, arguments), None, "")


def test_a_loop_over_microbatches_is_emitted_once(monkeypatch):
    """Its own reshard could be prefetched, but then the layers' loops would be compiled several times over."""

    def accumulated(xs, *weights):
        def add(sums, x):
            x = lax.with_sharding_constraint(x, P(("data", "model")))
            return jax.tree.map(jnp.add, sums, gradients(x, *weights)), None

        with jax.sharding.use_abstract_mesh(abstract_mesh(MESH)):
            return lax.scan(lambda sums, x: add(sums, -lax.with_sharding_constraint(x, P(None, "data"))), weights, xs)[
                0
            ]

    monkeypatch.setattr(overlap, "MEMORY_FRACTION", 10)
    arguments = [np.zeros(shape, np.float32) for shape in [(4, 1200, 96), (4, 96, 192), (4, 192, 96), (4, 96, 96)]]
    problem = problem_of(accumulated, arguments, MESH, [P(None, None, "data"), *WEIGHTS], WEIGHTS)
    for target, is_pipelined in (TARGET, False), (replace(TARGET, accelerator=None), True):
        main = planned_program(problem, target, overlaps=True).main
        assert any(isinstance(each, PipelinedScan) for each in main.instructions) == is_pipelined
        assert any(isinstance(each, PipelinedScan) and each not in main.instructions for each in main.walk())


@pytest.mark.parametrize("members", [2, 3], ids=["between machines", "inside a machine"])
@pytest.mark.parametrize("rank", [2, 3], ids=["weights", "gradients"])
def test_a_flipped_bit_in_any_stage_is_found(monkeypatch, members, rank):
    def damaging(self, move, *rest, carry=CheckedPrimitives.carry):
        def move_with_damage(sent):
            arrived = move(sent)
            is_hit = (lax.axis_index(axes.all_names(self.mesh)) == 4) & (
                (len(arrived), arrived.ndim) == (members, rank)
            )
            return arrived.at[(-1,) * arrived.ndim].set(arrived.ravel()[-1] ^ is_hit)

        return carry(self, move_with_damage, *rest)

    monkeypatch.setattr(CheckedPrimitives, "carry", damaging)
    virtual, arguments = pipelined(monkeypatch, 4, 96, 192)
    virtual(*arguments)
    assert not is_intact(virtual, arguments).any()
