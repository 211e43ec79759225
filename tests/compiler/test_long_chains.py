"""No analysis recurses for each operation, so a chain longer than Python's stack compiles."""

import sys

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.backends import mlir
from meshcut.backends.cpu import hlo
from meshcut.compiler.proposals.microbatches import with_microbatches
from tests.passes.support import as_written, draw

LENGTH = sys.getrecursionlimit() + 100


def test_a_carry_that_adds_up_many_terms_is_cut_into_microbatches():
    def step(w, batch):
        def add_loss(total, x):
            total += jnp.tanh(x @ w).mean()
            for _ in range(LENGTH):
                total += w[0, 0]
            return total, None

        return lax.scan(add_loss, 0.0, batch.swapaxes(0, 1))[0]

    assert with_microbatches(as_written(step, draw(4, 4), draw(8, 3, 4)), 2).rewrites


def test_a_matmul_reads_a_sine_through_many_transposes():
    def function(x):
        moved = jnp.sin(x)
        for _ in range(LENGTH):
            moved = moved.T.reshape(moved.shape)
        return [moved @ x.T]

    # XLA itself takes minutes over such a chain, so it is only rewritten.
    module = jax.jit(function).lower(draw(2, 3)).compiler_ir("stablehlo")
    hlo.rewrite(module)
    assert not mlir.operations(module, "stablehlo.dot_general")
