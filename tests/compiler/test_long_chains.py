"""No analysis recurses for each operation, so a chain longer than Python's stack compiles."""

import sys

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

import meshcut
from meshcut.backends import mlir
from meshcut.backends.native import hlo
from meshcut.compiler.proposals.microbatches import with_microbatches
from tests.passes.support import as_written, draw
from tests.support.campaigns import run_in_processes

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


def plan_transposes_in_stages(count: int) -> list:
    def layer(x, w):
        h = x @ w
        for _ in range(count):
            h = h.T
        return jax.nn.relu(h - h.max(-1, keepdims=True)) + jax.nn.softmax(h), None

    step = jax.grad(lambda weights, x: (jax.lax.scan(layer, x, weights)[0] ** 2).mean())
    meshcut.jit(step, {"d": 2}, stages=2).plan(np.ones((2, 8, 8), np.float32), np.ones((8, 8), np.float32))
    return []


def test_a_long_chain_of_operations_is_planned_soon(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    (result,) = run_in_processes(plan_transposes_in_stages, [1100], 1, 40, 1)
    assert not result.failure
