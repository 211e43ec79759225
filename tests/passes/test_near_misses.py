"""Of some programs that were written without sight of the pass, none is fused wrongly, and no true one is missed."""

from functools import partial

import jax
import numpy as np
import pytest

from meshcut.ir.evaluate import evaluate
from meshcut.passes import FuseAttention
from tests.passes.near_misses import NEAR_MISSES, TRUE_ONES, N
from tests.passes.support import as_written, draw
from tests.support.partitioned import assert_all_close, run_on_one_device


@pytest.mark.parametrize("name", NEAR_MISSES | TRUE_ONES)
def test_whatever_is_fused_keeps_its_results_and_gradients(name):
    def forward(q, k, v, g, ids):
        return (NEAR_MISSES | TRUE_ONES)[name](q, k, v, ids)

    def both(q, k, v, g, ids):
        result, backward = jax.vjp(lambda *operands: forward(*operands, g, ids), q, k, v)
        return result, backward(g)

    arguments = *(4 * draw(4, 2, N, N, N)), np.random.default_rng(0).integers(0, 4, (2, N), np.int32)
    for function in (forward, both):
        fused = as_written(function, *arguments).attempt(FuseAttention())
        assert fused or name in NEAR_MISSES
        if fused:
            got, wanted = (run_on_one_device(each, arguments) for each in (partial(evaluate, fused.graph), function))
            assert_all_close(got, wanted, 0.03 if "float16" in name else 1e-4, name)
