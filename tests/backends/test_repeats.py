"""Which stores a GPU's module leaves out, and what it has in their place."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax

from meshcut.backends.emit import emit
from meshcut.backends.jax import axes
from meshcut.backends.jax.build import collectives_for
from meshcut.backends.repeats import Repeats
from meshcut.hardware.catalogue import TARGETS
from meshcut.spmd import Compute
from tests.support.partitioned import QUICK_COMPILE, planned_program, problem_of

X = np.random.default_rng(0).normal(size=(1024, 8)).astype(jnp.bfloat16)


def weights(change):
    return lambda x: jax.nn.softmax(jnp.where(jnp.tri(len(x), dtype=bool), change(x @ x.T), -1e4))


def program_of(function, x=X):
    return planned_program(problem_of(function, [x], {"x": 1}))


def stored_in(program):
    """Returns the names of the operations whose large results are still stored."""
    makers, left_out = {each.results[0]: each for each in program.main.walk()}, Repeats(program).unstored
    stores = (each for each in program.main.walk() if isinstance(each, Compute) and each.op.name == "materialize")
    large = (each for each in stores if each.results[0].type.size > len(X))
    return [makers[each.operands[0]].op.name for each in large if each not in left_out]


@pytest.mark.parametrize(
    ("change", "stored"),
    [
        (lambda scores: scores * 0.3 + 0.1, ["exp"]),
        (lambda scores: jnp.tanh(scores) * 0.3, ["mul", "exp"]),
        (lambda scores: scores / 3, ["div", "exp"]),
    ],
    ids=["exact steps", "a function", "a division"],
)
def test_only_a_value_that_every_kernel_rounds_alike_is_repeated(change, stored):
    assert stored_in(program_of(weights(change))) == stored


def test_float16_is_stored():
    assert "select_n" in stored_in(program_of(weights(lambda scores: scores * 0.3), X.astype(np.float16)))


def test_the_steps_start_from_a_barrier_are_each_rounded_and_give_the_same_bits():
    program, results = program_of(weights(lambda scores: scores * 0.3 + 0.1)), []
    for repeats in (False, True):
        collectives = collectives_for(program.mesh, TARGETS["h100"], "cuda")
        collectives.repeats_exactly = repeats
        function = axes.on_stacks(emit(program, collectives), axes.stacked(program.mesh, jax.devices()[:1]))
        results += jax.jit(function, compiler_options=QUICK_COMPILE)(X[None])
    np.testing.assert_array_equal(*results)
    (call,) = jax.make_jaxpr(function)(X[None]).eqns
    equations = call.params["jaxpr"].eqns
    (scores,) = next(each.outvars for each in equations if each.primitive is lax.dot_general_p)
    assert [each.primitive for each in equations if scores in each.invars] == [lax.optimization_barrier_p]
    assert sum(each.primitive is lax.reduce_precision_p for each in equations) >= 3
