"""What the importer works out about small integers must be what JAX computes."""

import itertools

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax

from meshcut.frontend.jax.constants import ConstantFolder
from meshcut.frontend.jax.from_jaxpr import import_jaxpr
from meshcut.rules import decomposition_for

TABLE = np.arange(24, dtype=np.int32).reshape(2, 3, 4)
EXTREMES = {
    dtype: np.array([np.iinfo(dtype).min, 0, 1, 100, np.iinfo(dtype).max], dtype)
    for dtype in (np.int8, np.uint8, np.int32, np.uint32)
}


def rearrangements():
    for order in itertools.permutations(range(3)):
        yield lambda order=order: lax.reshape(TABLE, (4, 6), dimensions=order)
    for targets in itertools.permutations(range(4), 3):
        shape = [TABLE.shape[targets.index(dim)] if dim in targets else 2 for dim in range(4)]
        yield lambda shape=shape, targets=targets: lax.broadcast_in_dim(TABLE, shape, targets)
    yield lambda: lax.broadcast_in_dim(TABLE[:1, :, 0], (3, 5), (1, 0))
    yield lambda: lax.squeeze(TABLE[:, :1], [1])
    yield lambda: lax.slice(TABLE, (0, 1, 1), (2, 3, 4), (1, 1, 2))
    yield lambda: lax.concatenate([TABLE, -TABLE[:, :1]], 1)
    yield lambda: lax.select_n(TABLE % 3, TABLE, -TABLE, 2 * TABLE)
    yield lambda: lax.select(TABLE % 2 == 0, TABLE, -TABLE)


def arithmetic():
    for values in EXTREMES.values():
        for function in (lax.add, lax.sub, lax.mul, lax.max, lax.min, lax.lt):
            yield lambda function=function, values=values: function(values, values[::-1])
        for dtype in {np.bool_, *EXTREMES} - {values.dtype.type}:
            yield lambda values=values, dtype=dtype: lax.convert_element_type(lax.max(values, values), dtype)


def folded(function):
    graph, folder = import_jaxpr(jax.make_jaxpr(function)(), lambda op: None), ConstantFolder()
    for op in graph.ops:
        folder.fold(op)
    return folder.contents(graph.results[0])


@pytest.mark.parametrize("functions", [rearrangements, arithmetic])
def test_folding_agrees_with_jax(functions):
    wanted = jax.jit(lambda: [function() for function in functions()])()
    for function, want in zip(functions(), wanted, strict=True):
        np.testing.assert_array_equal(folded(function), np.asarray(want), strict=True)


def test_an_operation_with_an_unknown_parameter_is_not_folded():
    (op,), folder = (
        import_jaxpr(jax.make_jaxpr(lambda: jnp.add(TABLE, TABLE))(), decomposition_for).ops,
        ConstantFolder(),
    )
    op.params = {"saturating": True}
    folder.fold(op)
    assert folder.contents(op.results[0]) is None
