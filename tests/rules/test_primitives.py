"""Every public JAX primitive is handled, or has a stated reason not to be. A JAX upgrade that adds one fails here."""

import jax
import jax.extend.core.primitives
from jax.extend.core import Primitive

from meshcut.frontend.jax import from_jaxpr
from meshcut.rules.registry import DECOMPOSITIONS, RULES
from tests.support.jax_versions import existing

REASONS = {
    "It communicates by hand, and a single-device program has no named axes to do that over.": (
        "all_gather all_to_all axis_index ppermute ragged_all_to_all"
    ),
    "Over an axis that `vmap` named, it is defined by a plain reduction.": "pmax pmin psum psum_invariant",
    "It orders effects on the host, which workers do not have.": "after_all create_token",
    "It has no results, so it is removed as dead code.": "dce_sink",
    "It exists only while JAX differentiates, and cannot run on one device either.": "custom_lin",
    "Tracing turns it into a constant, so it never reaches a program.": "stage",
    "Refs are rewritten into plain arrays before the import.": "get swap",
    "It draws from hidden state, which no commit could hold, so the importer refuses it.": "rng_uniform",
}
EXCUSED = {name for names in REASONS.values() for name in names.split()}


def public_primitives() -> set[str]:
    modules = (jax.extend.core.primitives, jax.lax, jax.lax.linalg, jax.random)
    return {value.name for module in modules for value in vars(module).values() if isinstance(value, Primitive)}


def handled() -> set[str]:
    by_importer = {*from_jaxpr.CALLS, *from_jaxpr.IDENTITIES, *from_jaxpr.STRUCTURED, *from_jaxpr.CONSTRAINTS}
    return {*RULES, *DECOMPOSITIONS, *by_importer}


def test_every_public_primitive_has_a_rule_or_a_reason():
    assert len(public_primitives()) > 150
    assert public_primitives() - handled() - EXCUSED == set()


def test_no_reason_is_stale():
    assert EXCUSED.isdisjoint(handled())
    assert set(existing(*EXCUSED)) == EXCUSED
