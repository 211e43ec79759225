"""The backward pass is found whether or not JAX derived it, and nothing else is taken for one."""

import functools

import jax
import jax.numpy as jnp
import numpy as np
import pytest

from meshcut.frontend.trace import trace_function

WEIGHTS, X = [np.ones((8, 8), np.float32)] * 8, np.ones((32, 8), np.float32)


def matmul_phases(function, *arguments):
    graph = trace_function(function, arguments, {"x": 2}, None, None).graph
    return "".join("b" if op.source.is_backward else "f" for op in graph.walk() if op.name == "dot_general")


def replayed(function):
    """Returns a function with the same equations and no name stacks, as another front end would give them."""

    def replay(*arguments):
        traced, shapes = jax.make_jaxpr(function, return_shape=True)(*arguments)
        values = dict(zip(traced.jaxpr.invars, jax.tree.leaves(arguments), strict=True))
        values.update(zip(traced.jaxpr.constvars, traced.consts, strict=True))

        def read(atom):
            return atom.val if hasattr(atom, "val") else values[atom]

        for each in traced.jaxpr.eqns:
            results = each.primitive.bind(*map(read, each.invars), **each.primitive.get_bind_params(each.params))
            values.update(zip(each.outvars, results if each.primitive.multiple_results else [results], strict=True))
        return jax.tree.unflatten(jax.tree.structure(shapes), map(read, traced.jaxpr.outvars))

    return replay


def layer(x, w):
    return x + jnp.tanh(x @ w)


def unrolled(weights, x, layer=layer):
    for w in weights:
        x = layer(x, w)
    return (x**2).mean()


def scanned(weights, x):
    return (jax.lax.scan(lambda x, w: (layer(x, w), None), x, jnp.stack(weights))[0] ** 2).mean()


def clipped_step(weights, x):
    gradients = jax.grad(unrolled)(weights, x)
    norm = jnp.sqrt(sum((each**2).sum() for each in gradients))
    return [w - (g / norm) @ w for w, g in zip(weights, gradients, strict=True)]


STEPS = {
    "unrolled": jax.grad(unrolled, (0, 1)),
    "scanned": jax.grad(scanned),
    "checkpointed": jax.grad(lambda weights, x: unrolled(weights, x, jax.checkpoint(layer)), (0, 1)),
    "with an optimizer": clipped_step,
    "twice": lambda weights, x: clipped_step(clipped_step(weights, x), x),
}


@pytest.mark.parametrize("name", STEPS)
def test_replayed_equations_get_the_phases_that_jax_declares(name):
    declared, inferred = (matmul_phases(each, WEIGHTS, X) for each in (STEPS[name], replayed(STEPS[name])))
    # The first layer's gradients read only arguments, so nothing says where they end and the optimizer begins.
    differences = sum(one != other for one, other in zip(declared, inferred, strict=True))
    assert inferred.index("b") == declared.index("b") and differences <= len(declared) // 5


def test_a_gradient_written_by_hand_is_a_backward_pass():
    def gradients(weights, x):
        inputs, found = [x], []
        for w in weights:
            inputs.append(jnp.maximum(inputs[-1] @ w, 0))
        error = inputs[-1] - 1
        for w, before, after in reversed(list(zip(weights, inputs, inputs[1:], strict=False))):
            error = error * (after > 0)
            found.append(before.T @ error)
            error = error @ w.T
        return found

    assert matmul_phases(gradients, WEIGHTS, X).startswith("f" * 8 + "b" * 12)


def u_net(weights, x):
    skips = [x := layer(x, w) for w in weights[:8]]
    for w in weights[8:]:
        x = layer(x * skips.pop(), w)
    return x


def with_nested_gates(weights, x):
    levels = [x / jnp.linalg.norm(x) @ weights[0]]
    levels += [jnp.sin(levels[0] * scale) for scale in range(8)]
    return functools.reduce(lambda h, gate: h * gate, levels[::-1]) @ weights[1] + x


def in_a_scope(weights, x):
    with jax.named_scope("transpose"):
        return unrolled(weights, x)


@pytest.mark.parametrize(
    "function", [unrolled, u_net, with_nested_gates, in_a_scope, lambda weights, x: unrolled(weights[:1] * 16, x)]
)
def test_a_forward_pass_alone_has_no_backward_pass(function):
    assert set(matmul_phases(function, WEIGHTS * 2, X)) == {"f"}


def test_a_layer_that_a_declared_backward_pass_reads_is_forward_throughout():
    def layer(x, w):
        levels = [x]
        for _ in range(8):
            levels.append(jnp.tanh(levels[-1] @ w))
        for skipped in levels[-2::-1]:
            levels.append((levels[-1] + skipped) @ w)
        return levels[-1], None

    gradient = jax.grad(lambda weights, x: jax.lax.scan(jax.checkpoint(layer), x, weights)[0].sum())
    assert matmul_phases(gradient, np.stack(WEIGHTS), X).startswith("f" * 16 + "b")
