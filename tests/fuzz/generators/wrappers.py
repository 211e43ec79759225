"""Generates primitives that wrap other code, which the front end inlines."""

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax
from jax._src.lax.lax import empty2_p
from jax.custom_derivatives import linear_call
from jax.experimental.custom_partitioning import custom_partitioning

from tests.fuzz.draws import KEY, WIDE_FLOATS, Draws, generator
from tests.support.jax_versions import existing


def with_optimized_remat(x):
    negative = jax.custom_vjp(jnp.negative)
    negative.defvjp(lambda x: (-x, x), lambda x, cotangent: (x * cotangent,), optimize_remat=True)
    return jax.grad(lambda x: negative(x).sum())(x)


partitioned_by_hand = custom_partitioning(lambda x: -x)
partitioned_by_hand.def_partition(partition=None, sharding_rule="... -> ...")

WRAPPERS = {
    "composite": lax.composite(lambda x: -x, name="fuzz.negative"),
    "linear_call": lambda x: linear_call(lambda _, x: -x, lambda _, x: -x, (), x),
    "remat_opt": with_optimized_remat,
    "custom_partitioning": partitioned_by_hand,
    "empty": lambda x: jnp.where(x == x, x, lax.empty(x.shape, x.dtype)),
    "empty2": lambda x: jnp.where(x == x, x, empty2_p.bind(dtype=x.dtype, memory_space=jax.memory.Space.Device)),
}


@generator(*WRAPPERS, weight=0.5, differentiable=False)
def wrapper(d: Draws) -> None:
    d.apply(d.choice(WRAPPERS.values()), d.array(WIDE_FLOATS, rank=(1, 3)))


@generator("scaled_dot", weight=0.1, differentiable=False)
def scaled_dot(d: Draws) -> None:
    x, scales = d.new((rows := d.size(), 4), jnp.bfloat16), d.new((rows, 2), jnp.bfloat16, 0, 2)
    options = {"dimension_numbers": (((1,), (1,)), ((), ())), "preferred_element_type": np.float32}
    d.apply(lambda x, scales: lax.scaled_dot(x, x, lhs_scale=scales, rhs_scale=scales, **options), x, scales, bound=256)


@generator("random_gamma", weight=0.1, differentiable=False)
def gamma(d: Draws) -> None:
    shapes = d.new(d.shape((1, 2), 64), np.float32, 1, 4)
    d.apply(
        lambda key, shapes: jax.random.gamma(key, shapes, dtype=np.float32),
        d.array(KEY, rank=0),
        shapes,
        rounds=True,
        bound=32,
    )


@generator(*existing("random_gamma_grad"), weight=0.1, differentiable=False)
def gamma_grad(d: Draws) -> None:
    def derivative(key, shapes):
        return jax.grad(lambda shapes: jax.random.gamma(key, shapes, dtype=np.float32).sum())(shapes)

    d.apply(derivative, d.array(KEY, rank=0), d.new(d.shape((1, 2), 64), np.float32, 1, 4), rounds=True, bound=32)


@generator(*existing("random_poisson"), weight=0.1, differentiable=False)
def poisson(d: Draws) -> None:
    def draw(key, rates):
        """JAX draws Poisson samples only with its default generator."""
        words = jax.random.key_data(key)[..., :1].repeat(2, -1)
        return jax.random.poisson(jax.random.wrap_key_data(words), rates * 4, dtype=np.int32)

    d.apply(draw, d.array(KEY, rank=0), d.new(d.shape((1, 2), 64), np.float32, 0, 4), bound=64)
