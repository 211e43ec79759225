"""Defines the rules for factorizations and solves.

Batches and right-hand sides are split, and each matrix stays whole.
"""

import math
from dataclasses import replace
from typing import Any

import jax
import jax.numpy as jnp

from meshcut.hardware.target import Work, WorkKind
from meshcut.ir import Op
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Factor, Rule, parallel
from meshcut.rules.registry import rule

_CUBES = {
    "cholesky": 1 / 3,
    "lu": 2 / 3,
    "geqrf": 4 / 3,
    "geqp3": 4 / 3,
    "householder_product": 4 / 3,
    "tridiagonal": 4 / 3,
    "symmetric_product": 2,
    "qr": 8 / 3,
    "hessenberg": 10 / 3,
    "eigh": 9,
    "svd": 21,
    "eig": 25,
    "schur": 25,
}
"""The flops to factorize an n by n matrix, in units of n cubed (Golub and Van Loan, Matrix Computations)."""


def _batched(op: Op, core_rank: int, flops: float) -> Rule:
    """Returns a rule that splits only the batch: all but the last `core_rank` dimensions of the first operand."""
    batch = parallel(op.operands[0].shape[:-core_rank])

    def lower(context: ShardContext, *blocks: jax.Array) -> Any:
        if op.name == "svd":  # LAPACK gives up at once on a NaN here, but iterates for ever on an infinity.
            blocks = tuple(jnp.where(jnp.isfinite(block), block, jnp.nan) for block in blocks)
        # LAPACK may iterate for ever on NaN, or follow a wild pivot out of its array. It also skips
        # right-hand sides that are zero, which changes how it rounds the others.
        return context.apply(*context.with_zero_padding(blocks))

    operands, results = ([batch + [None] * (x.rank - len(batch)) for x in side] for side in (op.operands, op.results))
    return Rule(operands, results, work=Work(flops, WorkKind.FACTORIZATION), lower=lower)


@rule(*_CUBES)
def factorize(op: Op) -> Rule:
    """Splits a batch of factorizations."""
    matrices = op.operands[0]
    return _batched(op, 2, _CUBES[op.name] * matrices.type.size * min(matrices.shape[-2:]))


@rule("cholesky_update")
def update_factor(op: Op) -> Rule:
    """Splits a batch of rank-one updates of Cholesky factors."""
    return _batched(op, 2, 4 * op.operands[0].type.size)


@rule("lu_pivots_to_permutation")
def pivots(op: Op) -> Rule:
    """Splits a batch of conversions from pivots to a permutation."""
    return _batched(op, 1, op.results[0].type.size)


@rule("triangular_solve", "ormqr")
def solve(op: Op) -> Rule:
    """Splits a triangular solve, or a multiplication by Householder reflectors, by batch and by right-hand side."""
    from_left = op.params["left_side" if op.name == "triangular_solve" else "left"]
    flops = math.prod(op.results[0].shape) * op.operands[0].shape[-1]
    return _each_right_hand_side(op, _batched(op, 2, flops), -1 if from_left else -2)


@rule("tridiagonal_solve")
def solve_tridiagonal(op: Op) -> Rule:
    """Splits a tridiagonal solve by batch and by right-hand side."""
    return _each_right_hand_side(op, _batched(op, 1, 8 * op.results[0].type.size), -1)


def _each_right_hand_side(op: Op, batched: Rule, dim: int) -> Rule:
    """Extends a batched rule so that it also splits `dim` of the last operand and the result, which indexes vectors."""
    vectors = list(batched.results[0])
    vectors[dim] = Factor(op.results[0].shape[dim])
    return replace(batched, operands=[*batched.operands[:-1], vectors], results=[vectors])
