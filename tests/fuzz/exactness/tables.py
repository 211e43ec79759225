"""One step of training on a table of which few rows are looked up, with odd values in the state and the indices."""

import random
from dataclasses import dataclass
from typing import ClassVar

import jax
import jax.numpy as jnp
import numpy as np
import optax

from meshcut.api.checking.reference import COMPILER_OPTIONS
from meshcut.passes import UpdateRows
from tests.fuzz.exactness.running import on_one_device
from tests.passes.support import as_written, assert_unchanged


def _adagrad(p, s, g, rate, floor=1e-10):
    return p - rate * g / (jnp.sqrt(s + g * g) + floor), s + g * g


def _by_optax(p, s, g, rate):
    change, state = optax.scale_by_rss().update(g, optax.ScaleByRssState(s))
    return p - rate * change, state.sum_of_squares


def _by_row(p, s, g, rate):
    total = s + (g * g).mean(1, keepdims=True)
    return p - rate * g * jax.lax.rsqrt(total + 1e-6), total


def _lazy_momentum(p, s, g, rate):
    is_touched = (g != 0).any(1, keepdims=True)
    return jnp.where(is_touched, p - rate * (0.9 * s + g), p), jnp.where(is_touched, 0.9 * s + g, s)


def _widened(p, s, g, rate):
    return [new.astype(p.dtype) for new in _adagrad(*(each.astype(np.float32) for each in (p, s, g)), rate)]


LEAVING_ROWS = {  # Each takes the table, the optimizer's state, the gradient and the rate, and returns the first two.
    "sgd": lambda p, s, g, rate: (p - rate * g, s),
    "sign": lambda p, s, g, rate: (p - 0.1 * jnp.sign(g), s),
    "adagrad": _adagrad,
    "adagrad with no floor": lambda *given: _adagrad(*given, floor=0),
    "optax's adagrad": _by_optax,
    "adagrad by row": _by_row,
    "adagrad in float32": _widened,
    "lazy momentum": _lazy_momentum,
    "scaled by the table": lambda p, s, g, rate: (p + g * p, s),
    "swapped": lambda p, s, g, rate: (s + g, p - g),
}
MOVING_ROWS = {
    "momentum": lambda p, s, g, rate: (p - rate * (0.9 * s + g), 0.9 * s + g),
    "weight decay": lambda p, s, g, rate: (p - rate * (g + 0.01 * p), s),
    "kept gradient": lambda p, s, g, rate: (p - rate * g, g),
    "centred": lambda p, s, g, rate: (p - (g - g.mean(0)), s),
    "an infinite rate": lambda p, s, g, rate: (p - np.inf * g, s),
    "zero by zero": lambda p, s, g, rate: (p - g / jnp.abs(g), s),
    "rounded": lambda p, s, g, rate: ((p + g).astype(jnp.float8_e4m3fn).astype(p.dtype), s),
    "clamped": lambda p, s, g, rate: (jnp.clip(p - g, -1, 1), s),
    "shifted": lambda p, s, g, rate: (p - jnp.roll(g, 1, 0), s),
    "a floor": lambda p, s, g, rate: (p - jnp.maximum(g, 0.5), s),
    "negated": lambda p, s, g, rate: (g - p, s),
}
CLIPS = {
    "none": lambda g: g,
    "by norm": lambda g: g * jnp.minimum(1, 0.5 / jnp.sqrt((g * g).sum())),
    "by value": lambda g: jnp.clip(g, -0.1, 0.1),
    "by the greatest": lambda g: g / jnp.abs(g).max(),
    "by the least": lambda g: g * (2 + (-jnp.abs(g) + 0).max()),
    "unless not finite": lambda g: jnp.where(jnp.isfinite(g).all(), g, 0),
}
LOOKUPS = {
    "plain": lambda table, ids: table[ids],
    "clipped": lambda table, ids: table.at[ids].get(mode="clip"),
    "filled": lambda table, ids: table.at[ids].get(mode="fill", fill_value=0),
    "twice": lambda table, ids: table[ids] * table[ids[:, :1] // 2],
}
ODD = {"none": 0.5, "nan": np.nan, "inf": np.inf, "-inf": -np.inf, "zero": 0.0, "-0": -0.0, "negative": -1.0}


@dataclass(frozen=True)
class Table:
    seed: int = 0
    dtype: str = "float32"
    rows: int = 203
    optimizer: str = "adagrad"
    clip: str = "none"
    lookup: str = "plain"
    ids: str = "skewed"
    in_table: str = "none"
    in_state: str = "none"
    in_gradient: str = "none"
    rate: str = "none"

    CHOICES: ClassVar = {
        "dtype": ["float32", "bfloat16"],
        "optimizer": [*LEAVING_ROWS, *LEAVING_ROWS, *MOVING_ROWS],
        "clip": CLIPS,
        "lookup": LOOKUPS,
        "ids": ["skewed", "equal", "distinct", "outside"],
    } | dict.fromkeys(("in_table", "in_state", "in_gradient", "rate"), ("none",) * 6 + tuple(ODD))

    @staticmethod
    def drawn(seed):
        rng = random.Random(seed)
        return Table(seed, **{name: rng.choice(list(options)) for name, options in Table.CHOICES.items()})

    def arguments(self):
        rng, dtype = np.random.default_rng(self.seed), jnp.dtype(self.dtype)
        ids = {
            "skewed": rng.zipf(1.5, 24) % self.rows,
            "equal": np.full(24, self.rows - 1),
            "distinct": rng.permutation(self.rows)[:24],
            "outside": rng.integers(-2 * self.rows, 2 * self.rows, 24),
        }[self.ids].reshape(8, 3)
        table, state, weights = rng.normal(size=(self.rows, 6)), rng.random((self.rows, 6)), rng.normal(size=(8, 3, 6))
        for array, odd in ((table, self.in_table), (state, self.in_state), (weights, self.in_gradient)):
            array[rng.random(array.shape) < 0.02] = ODD[odd]
        state = state[:, :1] if self.optimizer == "adagrad by row" else state
        return *(np.asarray(each).astype(dtype) for each in (table, state, ODD[self.rate], weights)), np.int32(ids)

    def __call__(self, table, state, rate, weights, ids):
        gradient = jax.grad(lambda table: (LOOKUPS[self.lookup](table, ids) * weights).sum())(table)
        return (LEAVING_ROWS | MOVING_ROWS)[self.optimizer](table, state, CLIPS[self.clip](gradient), rate)


def judge_table(program, on_a_mesh=False):
    """Raises AssertionError if the rewrite changes a result, and returns whether it applied."""
    arguments = program.arguments()
    variant, rewrite = as_written(program, *arguments), UpdateRows(least_bytes=0)
    if not rewrite.applies_to(variant.graph):
        return False
    written = jax.jit(program, compiler_options=COMPILER_OPTIONS)(*arguments)
    tolerance = 1e-5 if program.dtype == "float32" else 4e-2
    for got, wanted in zip(on_one_device(variant.then(rewrite), arguments)[1], written, strict=True):
        np.testing.assert_allclose(np.float32(got), np.float32(wanted), rtol=tolerance, atol=tolerance)
    if on_a_mesh:
        assert_unchanged(variant.then(rewrite), program, arguments)
    return True
