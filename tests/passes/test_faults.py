"""A fault in an optional rewrite leaves that rewrite out for a user, and still fails a test."""

import jax
import jax.numpy as jnp
import pytest

from meshcut.compiler import Options, compile_function
from meshcut.compiler.proposals import attention
from meshcut.passes import FuseAttention
from meshcut.passes.attention import fuse, left_alone
from meshcut.passes.faults import STRICT_VARIABLE
from tests.passes.support import as_written, draw


def attend(x):
    return jax.nn.dot_product_attention(x, jnp.sin(x), jnp.cos(x), is_causal=True)


@pytest.mark.parametrize("place", [(fuse, "write"), (FuseAttention, "apply"), (attention, "count_plain_attentions")])
def test_planning_goes_on_without_a_faulty_rewrite(place, monkeypatch, caplog):
    def compiled():
        return compile_function(attend, [draw(2, 12, 2, 8)], {"x": 2}, options=Options(cache=False))

    monkeypatch.setattr(*place, lambda *_: len(None))
    with pytest.raises(TypeError, match="has no len"):
        compiled()
    monkeypatch.delenv(STRICT_VARIABLE)
    assert not compiled().bundle.rewrites and "a fault in Meshcut" in caplog.text


def test_a_batch_of_gradients_is_left_alone_without_a_fault():
    def gradients(x):
        out, pull_back = jax.vjp(attend, x)
        return jax.vmap(pull_back)(jnp.stack([out, x]))

    (found,) = left_alone(as_written(gradients, draw(2, 12, 2, 8)).graph)
    assert "different widths" in found.reason
