"""XLA merges a dynamic slice of a dynamic slice, and forgets to clamp the second. No engine may let it."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax
from jax.sharding import PartitionSpec as P

from meshcut.backends import mlir
from meshcut.backends.jax.virtual import VirtualMesh
from meshcut.backends.lowering import keep_nested_slices_apart
from meshcut.compiler import Options, compile_function
from meshcut.runtime import LocalPool

ARGUMENTS = np.arange(24, dtype=np.float32).reshape(4, 6), np.array(2, np.int32), np.array(3, np.int32)


def sliced_twice(x, start, index):
    """XLA makes the second slice itself, out of a scatter of one point. The index is outside, so nothing changes."""
    block = lax.dynamic_slice_in_dim(x, start, 2, 1, allow_negative_indices=False)
    numbers = lax.ScatterDimensionNumbers((0,), (1,), (1,))
    return lax.scatter(block, index[None], jnp.zeros(4), numbers, mode="drop")


@pytest.fixture(scope="module")
def compiled():
    return compile_function(sliced_twice, ARGUMENTS, {"a": 2}, (P("a"), P(), P()), P("a"), Options(engine="jax"))


def test_on_virtual_devices(compiled):
    np.testing.assert_array_equal(VirtualMesh(compiled.program)(*ARGUMENTS)[0], ARGUMENTS[0][:, 2:4])


@pytest.mark.processes
def test_on_workers(compiled):
    with LocalPool("jax") as workers:
        workers.load(compiled.bundle)
        np.testing.assert_array_equal(workers.call(ARGUMENTS)[0], ARGUMENTS[0][:, 2:4])


def test_accelerators_get_a_barrier_only_where_one_slice_is_taken_of_another():
    def barriers(function, *arguments):
        module = jax.jit(function).lower(*arguments).compiler_ir("stablehlo")
        keep_nested_slices_apart(module)
        return len(mlir.operations(module, "stablehlo.optimization_barrier"))

    def over_rows(step):
        return lambda x, _, index: lax.scan(lambda _, row: (None, step(row, index)), None, x)[1]

    assert barriers(sliced_twice, *ARGUMENTS) == 1
    assert barriers(over_rows(lambda row, index: lax.dynamic_slice(row * 1, [index], [2])), *ARGUMENTS) == 1
    assert barriers(over_rows(lambda row, index: row * index), *ARGUMENTS) == 0


def test_those_barriers_are_enough():
    lowered = jax.jit(sliced_twice).lower(*ARGUMENTS)
    keep_nested_slices_apart(lowered.compiler_ir("stablehlo"))
    np.testing.assert_array_equal(lowered.compile()(*ARGUMENTS), ARGUMENTS[0][:, 2:4])
