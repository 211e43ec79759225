"""Which of a user's checkpoints can be undone."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest

from meshcut.passes import KeepActivations
from meshcut.passes.remat.keep_activations import find_recomputations
from tests.passes.support import as_written, assert_unchanged


@pytest.mark.parametrize("prevent_cse", [True, False])
def test_a_checkpoint_in_a_scan_is_undone_with_or_without_its_barrier(prevent_cse):
    layer = jax.checkpoint(lambda x, w: (jnp.tanh(x @ w), None), prevent_cse=prevent_cse)
    function = jax.grad(lambda weights, x: jax.lax.scan(layer, x, weights)[0].sum())
    arguments = [np.random.default_rng(0).normal(0, 0.2, shape).astype(np.float32) for shape in ((3, 16, 16), (12, 16))]
    variant = as_written(function, *arguments)
    kept = variant.then(KeepActivations((0,)))
    assert len(find_recomputations(variant.graph)) == 1 and not find_recomputations(kept.graph)
    assert_unchanged(kept, function, arguments)
