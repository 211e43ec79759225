"""Plants bugs in the compiler, and checks that the program fuzzer finds each of them."""

import contextlib
import random

import jax.numpy as jnp
import pytest
from jax import lax

from meshcut.backends import emit
from meshcut.backends.blocks import ReplicasDiffer
from meshcut.backends.jax import collectives, exchange
from meshcut.passes.tiling import Tiling, loops
from meshcut.planner import reshard_path
from meshcut.rules import ShardInfo
from meshcut.rules.ops.elementwise import additive, elementwise
from meshcut.rules.registry import RULES
from meshcut.sharding import Kind
from meshcut.spmd import partitioner
from meshcut.spmd.verifier import InvalidProgram
from tests.fuzz.cases import draw_case
from tests.fuzz.checks import NothingToRewrite, check
from tests.fuzz.draws import GENERATORS

MOST_CASES = 60


def drop_all_reduces_from_routes(patch):
    patch.setattr(
        partitioner,
        "reshard_path",
        lambda *args: [step for step in reshard_path(*args) if step.kind is not Kind.ALL_REDUCE],
    )


def drop_all_reduces_in_the_engine(patch):
    patch.setattr(collectives, "all_reduce", lambda _, block, *__: block)


def skip_padding_masks(patch):
    patch.setattr(ShardInfo, "mask", lambda _, block, *args, **kwargs: block)


def mask_by_multiplying(patch):
    mask = ShardInfo.mask

    def multiply(shard, block, dims, fill):
        if not jnp.issubdtype(block.dtype, jnp.floating) or fill != 0:
            return mask(shard, block, dims, fill)
        return block * mask(shard, lax.full_like(block, 1), dims, 0)

    patch.setattr(ShardInfo, "mask", multiply)


def count_a_replicated_term_on_every_device(patch):
    execute = emit._Emitter.execute

    def without_make_partial(emitter, instruction, blocks, when):
        return blocks if isinstance(instruction, emit.MakePartial) else execute(emitter, instruction, blocks, when)

    patch.setattr(emit._Emitter, "execute", without_make_partial)


def call_a_product_jointly_linear(patch):
    patch.setitem(RULES, "mul", additive)


def carry_a_sum_through_any_product(patch):
    patch.setitem(RULES, "mul", lambda op: elementwise(op, [[0], [1]]))


def carry_a_sum_through_any_quotient(patch):
    patch.setitem(RULES, "div", lambda op: elementwise(op, [[0]]))


def misplace_short_pieces(patch):
    patch.setattr(exchange, "_rotated", lambda message, *_: message)


@pytest.mark.parametrize(
    ("plant", "generator"),
    [
        (drop_all_reduces_from_routes, "total"),
        (drop_all_reduces_in_the_engine, "total"),
        (skip_padding_masks, "dot"),
        (skip_padding_masks, "extreme"),
        (mask_by_multiplying, "total"),
        (count_a_replicated_term_on_every_device, "additive"),
        (call_a_product_jointly_linear, "multiply"),
        (carry_a_sum_through_any_product, "extreme_scaling"),
        (carry_a_sum_through_any_quotient, "extreme_scaling"),
        (misplace_short_pieces, "transpose"),
    ],
)
def test_the_fuzzer_finds(plant, generator, monkeypatch):
    plant(monkeypatch)
    with pytest.raises((AssertionError, InvalidProgram, ReplicasDiffer)):
        for seed in range(MOST_CASES):
            check(case := draw_case(random.Random(seed), GENERATORS[generator]), "forced")
    monkeypatch.undo()
    check(case, "forced")


def number_pieces_as_if_contiguous(patch):
    patch.setattr(Tiling, "positions", lambda tiling, in_tile, trip: in_tile + trip * in_tile.max())


def keep_only_the_last_term(patch):
    patch.setattr(loops, "COMBINE", dict.fromkeys(loops.COMBINE, lambda total, term: term))


@pytest.mark.parametrize(
    ("plant", "generator"),
    [
        (skip_padding_masks, "dot"),
        (number_pieces_as_if_contiguous, "random_numbers"),
        (keep_only_the_last_term, "total"),
    ],
)
def test_the_fuzzer_finds_in_a_rewrite(plant, generator, monkeypatch):
    plant(monkeypatch)
    with pytest.raises(AssertionError):
        for seed in range(MOST_CASES):
            with contextlib.suppress(NothingToRewrite):
                check(case := draw_case(random.Random(seed), GENERATORS[generator]), "rewritten")
    monkeypatch.undo()
    check(case, "rewritten")
