"""examples/moe.py as a JAX expert would tune it for GPUs, on a mesh of "expert" and then "data". Same arithmetic.

The experts are split over machines, with an all-to-all on either side, and everything else is FSDP. Attention is
cuDNN's. `keep` lists the activations that are not recomputed, joined by "+", or is "everything".
"""

import dataclasses
from functools import partial

import flax.linen as nn
import jax
import jax.numpy as jnp
from expert_decoder import cudnn_attention, example, mesh_of
from jax.ad_checkpoint import checkpoint_name
from jax.sharding import NamedSharding
from jax.sharding import PartitionSpec as P

moe = example("moe")
ALL = ("expert", "data")
BY_ROWS, SLOTS_BY_ROWS, BY_EXPERTS = P(ALL), P(None, ALL), P(*ALL)
STATE_RULES = {
    r"^params/.*/experts/(up|down)$": P(None, *ALL),
    r"^params/.*/(query|key|value)/kernel$": P(None, ALL),
    r"^params/.*/out/kernel$": P(None, None, None, ALL),
    r"^params/embed/embedding$": P(ALL),
}


def build(mesh, size="full", keep=""):
    grid = mesh_of(mesh)
    fused = cudnn_attention(grid)

    def pin(x, spec=BY_ROWS, name="unnamed"):
        return checkpoint_name(jax.lax.with_sharding_constraint(x, NamedSharding(grid, spec)), name)

    def attend(query, key, value):
        if len(query) == 1:
            return value  # `init` runs the model on one row, only to find its parameters.
        return pin(fused(*(pin(each, name="attention") for each in (query, key, value))), name="attention")

    class Experts(nn.Module):
        c: moe.Config

        @nn.compact
        def __call__(self, x):
            c, init = self.c, nn.initializers.lecun_normal(batch_axis=(0,))
            up = pin(self.param("up", init, (c.experts, c.width, c.hidden)).astype(c.dtype), P("expert"))
            down = pin(self.param("down", init, (c.experts, c.hidden, c.width)).astype(c.dtype), P("expert"))
            probs = nn.softmax(pin(nn.Dense(c.experts, use_bias=False, name="router")(x), name="slots"))
            combine, imbalance = moe.route(probs, c.capacity)
            slots = pin(jnp.einsum("gsec,gsd->egcd", pin(combine > 0).astype(c.dtype), x), SLOTS_BY_ROWS)
            hidden = pin(jnp.einsum("egcd,edf->egcf", pin(slots, BY_EXPERTS, "slots"), up), BY_EXPERTS, "hidden")
            results = pin(pin(jnp.einsum("egcf,efd->egcd", nn.gelu(hidden), down), BY_EXPERTS), SLOTS_BY_ROWS, "slots")
            return pin(jnp.einsum("gsec,egcd->gsd", pin(combine.astype(c.dtype)), results)), imbalance

    class Block(nn.Module):
        c: moe.Config

        @nn.compact
        def __call__(self, x, _):
            options = {"use_bias": False, "dtype": self.c.dtype}
            attention = nn.MultiHeadAttention(self.c.heads, attention_fn=attend, **options)
            x = pin(x + pin(attention(pin(nn.LayerNorm(**options)(pin(x))))), name="residual")
            mixed, imbalance = Experts(self.c, name="experts")(pin(nn.LayerNorm(**options)(x)))
            return pin(x + mixed), imbalance

    class Embed(nn.Embed):
        def __call__(self, tokens):
            return pin(pin(self.embedding.astype(self.dtype), P())[tokens])

        def attend(self, x):
            return pin(pin(x) @ pin(self.embedding.astype(self.dtype), P()).T)

    policy = jax.checkpoint_policies.save_only_these_names(*keep.split("+"))
    nn.remat = (lambda module: module) if keep == "everything" else partial(nn.remat, policy=policy)
    moe.Block, nn.Embed = Block, Embed
    return dataclasses.replace(moe.build(mesh, size), state_rules=STATE_RULES, batch_rules={"": BY_ROWS})
