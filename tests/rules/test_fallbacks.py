"""Checks operations that are decomposed whatever their name: those of other libraries, and quantized sums."""

from functools import partial

import equinox.internal
import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax
from jax.experimental import sparse
from jax.extend.core import Primitive
from jax.interpreters import mlir

from meshcut.errors import BadInput
from meshcut.rules import decomposition_for
from tests.support.partitioned import QUICK, assert_matches_one_device, graph_of, problem_of

X = np.arange(35, dtype=np.float32).reshape(5, 7) % 3
ROWS = np.array([3, 0, 3, 1, 4])


def sparse_product(x):
    return sparse.BCOO((x[:, 0], np.stack([ROWS, ROWS[::-1]], 1)), shape=(5, 5)) @ x


def checkpointed_loop(x):
    start, go_on = (0, x), lambda state: state[0] < 2
    step = lambda state: (state[0] + 1, jnp.sin(state[1]))  # noqa: E731
    return equinox.internal.while_loop(go_on, step, start, max_steps=2, kind="checkpointed")[1]


FOREIGN = {
    "sparse": sparse_product,
    "equinox": checkpointed_loop,
    "vmapped axis": jax.vmap(lambda row: row - lax.pmean(row, "i") + lax.pmax(row, "i"), axis_name="i"),
}


@pytest.mark.parametrize("name", FOREIGN)
def test_a_library_primitive_is_split_by_its_implementation(name):
    assert_matches_one_device(FOREIGN[name], X, **QUICK)


@pytest.mark.parametrize("dtype", [jnp.float8_e4m3fn, jnp.float4_e2m1fn, jnp.int4])
def test_quantised_arrays_move_and_are_never_partial(dtype):
    def function(x):
        x = (x // 2).astype(dtype)  # Every sum below is then exact.
        combined = [lax.dot(x, x.T), lax.reduce_sum(x, [0]), x.max(1), lax.cumsum(x), x.at[ROWS].add(x)]
        return [array.astype(np.float32) for array in (*combined, x[ROWS], x.argmax(0), jnp.roll(x, 2, 1))]

    assert_matches_one_device(function, X, rtol=0, **QUICK)
    for node in problem_of(function, [X], {"x": 2}).nodes:
        if node.op and node.op.name == "argmax":
            assert node.op.operands[0].dtype != dtype  # Devices compare their best values.
        elif node.op and node.op.name != "gather":
            ports = zip(node.rule.ports, node.values, strict=True)
            assert not any(port.partial and value.dtype == dtype for port, value in ports)


def primitive_defined_by(function):
    primitive = Primitive("defined_by_code")
    primitive.def_impl(partial(function, primitive))
    primitive.def_abstract_eval(lambda x, **_: x)
    mlir.register_lowering(primitive, mlir.lower_fun(partial(function, primitive), multiple_results=False))
    return primitive


def test_a_primitive_that_calls_itself_with_other_parameters_is_split():
    nested = primitive_defined_by(lambda own, x, depth: jnp.tanh(own.bind(2 * x, depth=depth - 1) if depth else x))
    assert_matches_one_device(lambda x: nested.bind(x, depth=2), X, **QUICK)


@pytest.mark.parametrize("remake", [lambda option: option, lambda option: object()], ids=["the same", "new ones"])
def test_a_primitive_that_only_binds_itself_again_stays_whole(remake):
    opaque = primitive_defined_by(lambda own, x, option: jax.jit(partial(own.bind, option=remake(option)))(x))
    assert [op.name for op in graph_of(lambda x: opaque.bind(x, option=1), [X]).ops] == [opaque.name]


def test_a_decomposition_refuses_a_parameter_that_it_does_not_know():
    (op,) = graph_of(lambda x: jnp.fft.fft(x), [X + 0j]).ops
    op.params |= {"fft_lengths": X.shape, "unset": None}
    assert decomposition_for(op)
    op.params |= {"norm": "ortho"}
    with pytest.raises(BadInput, match="""uses "fft" with norm='ortho'"""):
        decomposition_for(op)
