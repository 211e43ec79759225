"""Draws a program, runs it rewritten, as written and in float64, and judges the differences."""

import dataclasses
import random
from typing import NamedTuple

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.api.checking.reference import COMPILER_OPTIONS
from tests.fuzz.exactness.attentions import Attention
from tests.fuzz.exactness.layers import Layers
from tests.fuzz.exactness.mixtures import Mixture

FAMILIES = (Attention, Attention, Attention, Mixture, Layers)
AGREES, ROUNDING, NOISE = "agrees", "is as near to float64 as the code", "has a leaf that is zero but for rounding"
CLOSE = {"float32": 2e-5, "bfloat16": 1e-2, "float16": 2e-3}
"""A few roundings, which is a fifth of the default tolerance or less."""


class Verdict(NamedTuple):
    rewrites: str
    outcome: str


def draw(seed):
    """Returns the usual program of a family, with any of its `FREE` choices, and one or two `DETAILS` changed."""
    rng, family = random.Random(seed), FAMILIES[seed % len(FAMILIES)]
    choices = family.FREE | dict(rng.sample(list(family.DETAILS.items()), rng.randint(1, 2)))
    return family(seed=seed, **{name: rng.choice(list(options)) for name, options in choices.items()})


def judge(program):
    """Raises AssertionError if rewriting makes a result less exact, moves a NaN or makes copies of a row differ."""
    arguments = program.arguments()
    rewrites, got = program.rewritten(arguments)
    if not rewrites:
        return Verdict("as written", AGREES)
    written = jax.jit(program, compiler_options=COMPILER_OPTIONS)(*arguments)
    with jax.enable_x64():
        wide = jax.tree.map(lambda x: x.astype(float) if jnp.issubdtype(x.dtype, jnp.floating) else x, arguments)
        exact = _leaves(jax.jit(dataclasses.replace(program, is_exact=True))(*wide))
    results = list(zip(_leaves(got), _leaves(written), exact, strict=True))
    largest = max(np.linalg.norm(np.nan_to_num(each, posinf=0, neginf=0)) for each in exact)
    if getattr(program, "inputs", "") not in ("sharp", "saturated"):  # Those make other rows equal by chance.
        _assert_copies_stay_equal(*results[0])
    outcomes = [_outcome(number, *each, CLOSE[program.dtype], largest) for number, each in enumerate(results)]
    return Verdict(rewrites, max(outcomes, key=[AGREES, ROUNDING, NOISE].index))


def _leaves(results):
    return [np.asarray(each).astype(np.float64) for each in jax.tree.leaves(results)]


def _outcome(number, got, written, exact, close, largest):
    finite = np.isfinite(written)
    assert (np.isfinite(got) == finite).all(), f"result {number} is finite in other places"

    def size(array):
        return np.linalg.norm(np.where(finite, array, 0))

    got, written, exact = (np.where(finite, each, 0) for each in (got, written, exact))
    if size(got - written) <= close * size(written):
        return AGREES
    if size(got - exact) <= 3 * size(written - exact):
        return ROUNDING
    errors = f"{size(got - exact):.2g} off, and {size(written - exact):.2g} as written, of {size(exact):.2g}"
    assert size(got) <= close * largest and size(exact) <= 1e-9 * largest and size(written), (
        f"result {number} is {errors}"
    )
    return NOISE


def _assert_copies_stay_equal(got, written, exact):
    def kinds(*arrays):
        rows = np.hstack([np.nan_to_num(each).reshape(-1, each.shape[-1]) for each in arrays])
        return len(np.unique(rows, axis=0))

    assert kinds(got, written, exact) == kinds(written, exact), "copies of a row differ"
