"""Mixtures of experts that sort their tokens, in the ways that people write them, and near misses of those."""

import contextlib
from dataclasses import dataclass
from unittest import mock

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.backends.jax.transfers import ShardMapCollectives
from meshcut.hardware.target import Target
from meshcut.rules.ops import routed
from meshcut.rules.rounding import name_of
from meshcut.rules.routing import grouping
from meshcut.spmd.lowering import lower
from tests.support.strategies import random_strategies

EXPERTS, WIDTH, HIDDEN = 5, 6, 10

SIZES = {
    "bincount": lambda chosen, order: jnp.bincount(chosen.ravel(), length=EXPERTS),
    "one_hot": lambda chosen, order: jax.nn.one_hot(chosen, EXPERTS).sum(1).sum(0).astype(np.int32),
    "sorted": lambda chosen, order: jax.ops.segment_sum(
        jnp.ones(chosen.size, np.int32), chosen.ravel()[order], EXPERTS, indices_are_sorted=True
    ),
    "offsets": lambda chosen, order: jnp.diff((chosen.reshape(-1, 1) < jnp.arange(EXPERTS + 1)).sum(0)),
}
OTHER_SIZES = {
    "searched": lambda chosen, order: jnp.diff(jnp.searchsorted(jnp.sort(chosen.ravel()), jnp.arange(EXPERTS + 1))),
    "clipped": lambda chosen, order: jnp.minimum(SIZES["bincount"](chosen, order), 7),
    "reversed": lambda chosen, order: SIZES["bincount"](chosen, order)[::-1],
    "shifted": lambda chosen, order: SIZES["bincount"](chosen + 1, order),
    "of_first_choices": lambda chosen, order: SIZES["bincount"](chosen[:, 0], order),
    "of_even_tokens": lambda chosen, order: (
        jnp.zeros(EXPERTS, np.int32).at[chosen.ravel()].add(jnp.arange(chosen.size) % 2)
    ),
    "rolled": lambda chosen, order: jnp.roll(SIZES["one_hot"](chosen, order), 1),
    "fixed": lambda chosen, order: jnp.full(EXPERTS, chosen.size // EXPERTS),
}
"""These are not proved to be the counts of the keys, so each row's group follows from its place in the order."""


@jax.custom_vjp
def _permuted(x, order):
    """As in MaxText, the gradient is a gather too."""
    return x[order]


_permuted.defvjp(lambda x, order: (x[order], order), lambda order, g: (g[jnp.argsort(order)], None))

DISPATCHES = {
    "divide": lambda x, order, k: x[order // k],
    "repeat": lambda x, order, k: jnp.take(jnp.repeat(x, k, axis=0), order, axis=0),
    "table": lambda x, order, k: x[jnp.repeat(jnp.arange(len(x)), k)[order]],
    "custom": lambda x, order, k: _permuted(jnp.repeat(x, k, axis=0), order),
}


def _weighted(y, gates):
    return jnp.einsum("tk,tkd->td", gates, y.reshape(*gates.shape, -1))


def _by_segments(y, order, gates):
    return jax.ops.segment_sum(y * gates.ravel()[order][:, None], order // gates.shape[1], len(gates))


COMBINES = {
    "argsort": lambda y, order, gates: _weighted(y[jnp.argsort(order)], gates),
    "matrix": lambda y, order, gates: _weighted(y[jnp.argsort(order).reshape(gates.shape)], gates),
    "inverse": lambda y, order, gates: _weighted(y[jnp.zeros_like(order).at[order].set(jnp.arange(len(y)))], gates),
    "set": lambda y, order, gates: _weighted(jnp.zeros_like(y).at[order].set(y), gates),
    "segments": _by_segments,
    "custom": lambda y, order, gates: _weighted(_permuted(y, jnp.argsort(order)), gates),
}
WRONG_COMBINES = {
    "sorted_twice": lambda y, order, gates: _weighted(y[order], gates),
    "never": lambda y, order, gates: _weighted(y, gates),
    "backwards": lambda y, order, gates: _weighted(y[jnp.argsort(-order)], gates),
    "off_by_one": lambda y, order, gates: _weighted(y[jnp.argsort(order) - 1], gates),
    "gates_unsorted": lambda y, order, gates: _by_segments(y * gates.reshape(-1, 1), order, gates),
    "unless_in_place": lambda y, order, gates: _weighted(
        jnp.where((order == jnp.arange(len(y)))[:, None], y, 0)[jnp.argsort(order)], gates
    ),
    "last_wins": lambda y, order, gates: jnp.zeros((len(gates), WIDTH)).at[order // gates.shape[1]].set(y),
}

ACTIVATIONS = {
    "silu": lambda h, w, ids: jax.nn.silu(h[:, :HIDDEN]) * h[:, HIDDEN:],
    "split": lambda h, w, ids: jnp.multiply(*jnp.split(jax.nn.leaky_relu(h), 2, axis=1)),
    "bias": lambda h, w, ids: jax.nn.relu(h + w["bias"][ids])[:, ::2],
    "shared_bias": lambda h, w, ids: jax.nn.sigmoid(h + w["bias"][0])[:, 1::2],
    "norm": lambda h, w, ids: jax.nn.standardize(h.reshape(-1, 2, HIDDEN).sum(1)),
}
WRONG_ACTIVATIONS = {
    "by_position": lambda h, w, ids: h[:, :HIDDEN] * jnp.cos(jnp.arange(len(h)))[:, None],
    "dropout": lambda h, w, ids: (h * jax.random.bernoulli(jax.random.key(0), 0.5, h.shape))[:, :HIDDEN],
    "running": lambda h, w, ids: jnp.cumsum(h[:, :HIDDEN], axis=0) / 8,
    "neighbour": lambda h, w, ids: jnp.roll(h[:, :HIDDEN], 1, axis=0),
    "flipped": lambda h, w, ids: h[::-1, :HIDDEN],
    "first_row": lambda h, w, ids: (h - h[0])[:, :HIDDEN],
    "some_rows": lambda h, w, ids: h[:, :HIDDEN].at[np.array([0, 5])].add(1.0),
    "where_largest": lambda h, w, ids: (h * jnp.cos(h.argmax(0)))[:, :HIDDEN],
}

BIASES = {
    "indexed": lambda table, ids: table[ids],
    "taken": lambda table, ids: jnp.take(table, ids, axis=0),
}
OTHER_LOOKUPS = {
    "next": lambda table, ids: table[(ids + 1) % EXPERTS],
    "too_few": lambda table, ids: table[:3][ids],
    "too_many": lambda table, ids: jnp.tile(table, (2, 1))[ids],
    "reversed": lambda table, ids: table[-1 - ids],
}
"""These are not the biases of the rows' own experts."""


@dataclass(frozen=True)
class Mixture:
    """The loss and the gradients of some layers of experts, as a function of the weights and a batch."""

    sizes: str = "bincount"
    dispatch: str = "divide"
    activation: str = "silu"
    combine: str = "argsort"
    choices: int = 2
    is_scanned: bool = False
    is_checkpointed: bool = False
    bias: str = ""
    """What is added to the second matmul's results."""

    def layer(self, x, w):
        tokens = x.reshape(-1, WIDTH)
        gates, chosen = lax.top_k(jax.nn.sigmoid(tokens @ w["router"]) + w["favour"], self.choices)
        order = jnp.argsort(chosen.ravel())
        sizes = (SIZES | OTHER_SIZES)[self.sizes](chosen, order)
        hidden = lax.ragged_dot(DISPATCHES[self.dispatch](tokens, order, self.choices), w["up"], sizes)
        hidden = (ACTIVATIONS | WRONG_ACTIVATIONS)[self.activation](hidden, w, chosen.ravel()[order])
        results = lax.ragged_dot(hidden, w["down"], sizes)
        if self.bias:
            results += (BIASES | OTHER_LOOKUPS)[self.bias](w["bias"][:, :WIDTH], chosen.ravel()[order])
        return x + (COMBINES | WRONG_COMBINES)[self.combine](results, order, gates).reshape(x.shape), sizes

    def loss(self, weights, x):
        layer = jax.checkpoint(self.layer) if self.is_checkpointed else self.layer
        x, sizes = lax.scan(layer, x, weights) if self.is_scanned else layer(x, jax.tree.map(lambda w: w[0], weights))
        return jnp.sin(x).sum(), sizes

    def __call__(self, weights, x):
        return jax.value_and_grad(self.loss, (0, 1), has_aux=True)(weights, x)


EVEN, SKEWED, ALL_TO_THE_LAST = (0, 0, 0, 0, 0), (0.1, -1, 0, 0.03, 0), (0, 0, 0, 1, 2)


def arguments(favour=SKEWED, examples=6, length=7, seed=0):
    """Returns two layers' weights and a batch. `favour` is added to the router's scores, which lie between 0 and 1."""
    rng = np.random.default_rng(seed)
    shapes = {"router": (WIDTH, EXPERTS), "up": (EXPERTS, WIDTH, 2 * HIDDEN), "down": (EXPERTS, HIDDEN, WIDTH)}
    shapes["bias"] = (EXPERTS, 2 * HIDDEN)
    weights = {name: rng.standard_normal((2, *shape), np.float32) / 4 for name, shape in shapes.items()}
    return weights | {"favour": np.float32([favour] * 2)}, rng.standard_normal((examples, length, WIDTH), np.float32)


def with_split_blocks(problem, rng, split=lambda node, drawn: drawn):
    """Returns a program that splits only the expert blocks, each as `split(node, a random strategy)` says."""
    strategies = [tuple(each or () for each in node.required) for node in problem.nodes]
    for number, (node, drawn) in enumerate(zip(problem.nodes, random_strategies(problem, rng), strict=True)):
        if node.op and name_of(node.op) in ("expert_block", "ragged_dot_general"):
            strategies[number] = split(node, drawn)
    return lower(problem.sharded(strategies, Target()), False)


GROUPINGS = ("loop", "grouped", "ragged_dot_general")
LENDINGS = (0.0, 20.0, 1e9)
"""What lending an expert costs, in rows: so little that every overflow is lent, something, and too much."""


def _grouped(x, other, sizes, is_transposed, dtype):
    """Stands in for the GPUs' kernel."""
    groups, x, other = (jnp.cumsum(sizes) <= jnp.arange(len(x))[:, None]).sum(1), x.astype("f"), other.astype("f")
    if other.ndim == 2:
        return jax.ops.segment_sum(x[:, :, None] * other[:, None], groups, len(sizes)).astype(dtype)
    matrices = (other.mT if is_transposed else other)[groups]
    return jnp.where((groups < len(sizes))[:, None], (x[:, :, None] * matrices).sum(1), 0).astype(dtype)


def _ragged(x, other, sizes, ragged_dot_dimension_numbers, preferred_element_type, **_):
    (_, summed), _ = ragged_dot_dimension_numbers.dot_dimension_numbers
    return _grouped(x, other, sizes, summed == (2,), preferred_element_type)


@contextlib.contextmanager
def running_by(kernel, lending_rows):
    """Makes virtual meshes group rows in one of the `GROUPINGS`, in tiles of four, and lend experts at this price."""
    offered = {"grouped": _grouped, "ragged_dot_general": _ragged}.get(kernel)
    usual = ShardMapCollectives.kernel
    with (
        mock.patch.object(ShardMapCollectives, "kernel", lambda *call: offered if call[1] == kernel else usual(*call)),
        mock.patch.multiple(routed, suits_kernel=lambda _: True, _lending_rows=lambda _: lending_rows),
        mock.patch.object(grouping, "ALIGNED_ROWS", 4),
    ):
        yield
