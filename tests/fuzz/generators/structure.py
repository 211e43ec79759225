"""Generates loops, branches and JAX's transformations, each around a small program drawn from all the generators."""

import contextlib
import functools
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from tests.fuzz.draws import ANY, FLOATS, KEY, NUMBERS, Draws, Var, generator, is_inexact


class Body:
    """A drawn function of `params`. The other inputs that it needs come from outside, as `captured`."""

    def __init__(self, d: Draws, params: Sequence[Var], differentiated: bool = False):
        self.inner = Draws(d.source, d.axes, d.depth + 1, d.differentiated or differentiated, d.special)
        self.params = list(params)
        self.inner.pool += params
        for _ in range(d.integer(1, 3 - d.depth)):
            self.inner.add_step()
        self.captured = list(self.inner.inputs)
        self.results = self.inner.unused()
        d.inputs.update(self.inner.inputs)

    def values(self, *arguments: Any) -> dict[Var, Any]:
        return self.inner.run(dict(zip(self.params + self.captured, arguments, strict=True)))

    def __call__(self, *arguments: Any) -> list[Any]:
        values = self.values(*arguments)
        return [values[var] for var in self.results]


class Iteration:
    """A loop's body with its carry: a state that feeds back, and running totals, which may stay partial to the end."""

    def __init__(self, d: Draws, state: Var, slices: Sequence[Var], trips: int):
        self.state = replace(state, bound=max(state.bound, 4))
        self.body = Body(d, [self.state, *slices])
        alike = [var for var in self.body.inner.pool if (var.shape, var.dtype) == (state.shape, state.dtype)]
        self.successor = d.choice(var for var in reversed(alike) if not var.epsilon)
        self.summed = [var for var in self.body.results if var.dtype in NUMBERS and d.integer(0, 2) < 2]
        self.first_totals = [d.new(d.choice([var.shape, ()]), var.dtype) for var in self.summed]
        self.results = [replace(self.state), *(var.summed(trips + 1) for var in self.summed)]

    def start(self, state: Any, first_totals: Sequence[Any]) -> list[Any]:
        return [state, *(jnp.broadcast_to(x, var.shape) for x, var in zip(first_totals, self.summed, strict=True))]

    def advance(self, carry: list[Any], *arguments: Any) -> tuple[list[Any], dict[Var, Any]]:
        values = self.body.values(carry[0], *arguments)
        state = values[self.successor]
        if is_inexact(state.dtype) and self.successor.bound > self.state.bound:
            state = jnp.clip(state.real, -4, 4).astype(state.dtype)
        return [state, *(total + values[var] for total, var in zip(carry[1:], self.summed, strict=True))], values


@generator("scan", weight=3, nests=True)
def scan(d: Draws) -> None:
    state, stacked = d.array(ANY + KEY), d.array(ANY + KEY, rank=(1, 4))
    trips, reverse = stacked.shape[0], d.flag()
    loop = Iteration(d, state, [replace(stacked, shape=stacked.shape[1:])], trips)
    kept = [var for var in loop.body.results if var not in loop.summed]

    def function(state, stacked, *rest):
        def trip(carry, one):
            carry, values = loop.advance(carry, one, *rest[len(loop.summed) :])
            return carry, [values[var] for var in kept]

        return lax.scan(trip, loop.start(state, rest[: len(loop.summed)]), stacked, reverse=reverse)

    results = [*loop.results, *(replace(var, shape=(trips, *var.shape)) for var in kept)]
    d.record(function, [state, stacked, *loop.first_totals, *loop.body.captured], results)


@generator("while", weight=1.5, nests=True, differentiable=False)
def while_loop(d: Draws) -> None:
    """The test reduces an array, so devices must agree before they can go round again."""
    state, counters = d.array(ANY + KEY), d.new(d.shape((0, 2), 48), np.int32, -1, 3)
    loop = Iteration(d, state, [], trips=3)

    def function(state, counters, *rest):
        def trip(carry):
            return carry[0] - 1, loop.advance(carry[1], *rest[len(loop.summed) :])[0]

        first = (counters, loop.start(state, rest[: len(loop.summed)]))
        return lax.while_loop(lambda carry: (carry[0] > 0).any(), trip, first)

    d.record(function, [state, counters, *loop.first_totals, *loop.body.captured], [replace(counters), *loop.results])


@generator(weight=0.5)
def rotating_carries(d: Draws) -> None:
    """Carries that trade places, come from outside, or are returned twice."""
    x = d.array(ANY + KEY, rounded_ok=True)
    others = [d.array(x.dtype, x.shape, rounded_ok=True) for _ in range(2)]
    order, trips = [d.integer(0, 2) for _ in range(3)], d.integer(0, 3)

    def function(*arrays):
        def trip(carry, _):
            *carry, stacked = ((*carry, arrays[2])[index] for index in order)
            return carry, stacked

        return lax.scan(trip, list(arrays[:2]), length=trips)

    d.apply(function, x, *others)


@generator("cond", weight=2, nests=True)
def switch(d: Draws) -> None:
    x, votes = d.array(ANY + KEY), d.new(d.shape((0, 2), 48))
    body = Body(d, [replace(x)])
    others = [d.new(var.shape, var.dtype) for var in body.results]

    def function(votes, x, *rest):
        def constants():
            return [jnp.zeros_like(other) for other in rest[: len(others)]]

        branches = [lambda: body(x, *rest[len(others) :]), lambda: list(rest[: len(others)]), constants]
        return lax.switch(jnp.maximum(votes.sum() % 5 - 2, 0), branches)

    results = [replace(var, bound=max(var.bound, 4)) for var in body.results]
    d.record(function, [votes, x, *others, *body.captured], results)


@generator("remat2", "custom_jvp_call", "custom_vjp_call", "optimization_barrier", "jit", weight=1.5, nests=True)
def wrapped(d: Draws) -> None:
    x = d.array(ANY + KEY)
    body = Body(d, [replace(x)])
    wrappers = [jax.checkpoint, jax.jit, _with_custom_jvp, _with_custom_vjp]
    wrap = d.choice([*wrappers, lambda function: lambda *xs: function(*lax.optimization_barrier(xs))])
    d.record(wrap(lambda *xs: body(*xs)), [x, *body.captured], [replace(var) for var in body.results])


def _with_custom_jvp(function):
    custom = jax.custom_jvp(function)
    custom.defjvp(lambda primals, tangents: jax.jvp(function, primals, tangents))
    return custom


def _with_custom_vjp(function):
    custom = jax.custom_vjp(function)
    custom.defvjp(lambda *xs: (function(*xs), xs), lambda xs, cotangents: jax.vjp(function, *xs)[1](cotangents))
    return custom


@generator(weight=3, nests=True)
def vmap(d: Draws) -> None:
    """Brings out the batch dimensions of gathers, convolutions and loops."""
    x = d.array(ANY + KEY, rank=(1, 4))
    dim = d.integer(0, x.rank - 1)
    body = Body(d, [replace(x, shape=x.shape[:dim] + x.shape[dim + 1 :])])
    count, repeated = x.shape[dim], d.subset(body.captured)
    for var in repeated:
        del d.inputs[var]
    operands = [_stack_variants(d, body, var, count) if var in repeated else var for var in body.captured]
    axes = (dim, *(0 if var in repeated else None for var in body.captured))
    results = [replace(var, shape=(count, *var.shape)) for var in body.results]
    _record_if_jax_can(d, jax.vmap(lambda *xs: body(*xs), axes), [x, *operands], results)


def _stack_variants(d: Draws, body: Body, var: Var, count: int) -> Var:
    """Examples differ where that is safe: an input of whole floats may be negated, but indices have constraints."""
    values = body.inner.inputs[var]
    stacked = replace(var, shape=(count, *var.shape))
    d.inputs[stacked] = np.stack([-values if var.is_free and index % 2 else values for index in range(count)])
    return stacked


@generator("add_any", weight=6, nests=True, differentiable=False, finite_only=True)
def gradient(d: Draws) -> None:
    x = d.array(FLOATS, rank=(1, 3))
    body = Body(d, [replace(x)], differentiated=True)
    operands, outputs = [x, *body.captured], [var for var in body.results if is_inexact(var.dtype)]
    varied = [index for index, var in enumerate(operands) if is_inexact(var.dtype)]
    cotangents = [d.new(var.shape, var.dtype) for var in outputs]
    wrap = d.choice([lambda function: function, jax.checkpoint])

    def function(*arguments):
        def forward(*floats):
            changed = dict(zip(varied, floats, strict=True))
            values = body.values(*(changed.get(index, arguments[index]) for index in range(len(operands))))
            return [values[var] for var in outputs]

        primals, pull_back = jax.vjp(wrap(forward), *(arguments[index] for index in varied))
        return primals, pull_back(list(arguments[len(operands) :]))

    everything = [*operands, *(var for step in body.inner.steps for var in step.results)]
    epsilon = max(max(var.epsilon, var.precision) for var in everything)
    bound = 16 * max(var.bound for var in everything)
    gradients = [Var(operands[index].shape, operands[index].dtype, bound, epsilon) for index in varied]
    _record_if_jax_can(d, function, operands + cotangents, [*map(replace, outputs), *gradients])


def _record_if_jax_can(d: Draws, function: Any, operands: list[Var], results: list[Var]) -> None:
    """JAX cannot batch or differentiate some forms of some operations, such as a pad by its value alone."""
    with contextlib.suppress(NotImplementedError, TypeError):
        jax.eval_shape(function, *(var.abstract for var in operands))
        d.record(function, operands, results)


@generator(weight=1, differentiable=False, finite_only=True)
def layers(d: Draws) -> None:
    """The gradient of checkpointed layers in mixed precision, which the graph's rewrites are made for."""
    x, depth, narrow = d.array(np.float32, rank=2), d.integer(1, 4), d.choice([np.float32, jnp.bfloat16])
    weights, scanned, reverse = d.new((depth, x.shape[1], x.shape[1]), np.float32, -1, 1), d.flag(), d.flag()

    @jax.checkpoint
    def layer(h, weight):
        product = jnp.dot(h, weight.astype(narrow).astype(np.float32))
        return h + jnp.sin(product / x.shape[1]), None

    def loss(h, weights):
        if scanned:
            return lax.scan(layer, jnp.sin(h), weights, reverse=reverse)[0].sum()
        return functools.reduce(lambda h, weight: layer(h, weight)[0], weights, jnp.sin(h)).sum()

    gradients = [
        Var(var.shape, var.dtype, 8, float(jnp.finfo(dtype).eps)) for var, dtype in ((x, x.dtype), (weights, narrow))
    ]
    d.record(jax.grad(loss, (0, 1)), [x, weights], gradients)
