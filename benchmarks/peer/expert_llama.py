"""The Llama and Gemma of benchmarks/published/, written again as a JAX expert would write them for GPUs.

The layers are a scan, attention is cuDNN's, and every array is split over all devices as in FSDP. `keep` lists the
activations that are not recomputed, joined by "+". The sizes and the matmuls are those of the libraries' models.
"""

from types import SimpleNamespace
from typing import NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
import optax
from expert_decoder import EVERY_AXIS, cudnn_attention, example, mesh_of
from jax.ad_checkpoint import checkpoint_name
from jax.sharding import NamedSharding
from jax.sharding import PartitionSpec as P

decoder = example("decoder")
LAYERS, WIDTH, HEADS, HEAD, ROWS, LENGTH = 32, 4096, 32, 128, 1024, 4096


class Model(NamedTuple):
    hidden: int
    key_heads: int
    vocabulary: int
    is_tied: bool
    activation: object


MODELS = {"llama": Model(14336, 8, 128256, False, jax.nn.silu), "gemma": Model(16384, 16, 50304, True, jax.nn.gelu)}


def build(mesh, model="llama", keep=""):
    m, grid = MODELS[model], mesh_of(mesh)
    attend = cudnn_attention(grid)
    optimizer = optax.chain(optax.clip_by_global_norm(1.0), optax.adamw(1e-3))

    def pin(x, spec=EVERY_AXIS):
        return jax.lax.with_sharding_constraint(x, NamedSharding(grid, spec))

    def named(x, name):
        return checkpoint_name(pin(x), name)

    def block(x, w):
        w = jax.tree.map(lambda each: each.astype(x.dtype), w)
        h = pin(decoder.rms_norm(pin(x), w["attention_norm"]))
        q, k, v = (pin(h @ w[name]).reshape(ROWS, LENGTH, -1, HEAD) for name in "qkv")
        mixed = named(attend(*map(named, (decoder.rotate(q), decoder.rotate(k), v), "qkv")), "mixed")
        x = named(x + pin(mixed.reshape(x.shape) @ w["out"]), "residual")
        h = pin(decoder.rms_norm(x, w["mlp_norm"]))
        gate, up = (named(h @ w[name], name) for name in ("gate", "up"))
        return pin(x + pin(pin(m.activation(gate) * up) @ w["down"])), None

    def loss(params, batch):
        tables = {name: pin(table.astype(jnp.bfloat16), P()) for name, table in params["tables"].items()}
        layer = jax.checkpoint(block, policy=jax.checkpoint_policies.save_only_these_names(*keep.split("+")))
        x, _ = jax.lax.scan(layer, pin(tables["embed"][batch["inputs"]]), params["blocks"])
        h = pin(decoder.rms_norm(x, params["final_norm"].astype(x.dtype)))
        logits = pin(h @ tables.get("unembed", tables["embed"]).T).astype(jnp.float32)
        return optax.softmax_cross_entropy_with_integer_labels(logits, batch["targets"]).mean()

    def init(_):
        """Only the shapes matter, because this step is compiled and never run."""
        columns = {"q": HEADS * HEAD, "k": m.key_heads * HEAD, "v": m.key_heads * HEAD, "out": WIDTH}
        shapes = {name: (WIDTH, count) for name, count in (columns | {"gate": m.hidden, "up": m.hidden}).items()}
        shapes |= {"down": (m.hidden, WIDTH), "attention_norm": (WIDTH,), "mlp_norm": (WIDTH,)}
        params = {
            "tables": {name: jnp.ones((m.vocabulary, WIDTH)) for name in ("embed", "unembed")[: 2 - m.is_tied]},
            "blocks": {name: jnp.ones((LAYERS, *shape)) for name, shape in shapes.items()},
            "final_norm": jnp.ones(WIDTH),
        }
        return {"params": params, "opt": optimizer.init(params)}

    def step(state, batch):
        value, grads = jax.value_and_grad(loss)(state["params"], batch)
        updates, opt = optimizer.update(grads, state["opt"], state["params"])
        return {"params": optax.apply_updates(state["params"], updates), "opt": opt}, {"loss": value}

    return SimpleNamespace(
        init=init,
        step=step,
        batch=lambda _: dict.fromkeys(("inputs", "targets"), np.zeros((ROWS, LENGTH), np.int32)),
        state_rules={r"^params/(tables|blocks)/(?!.*norm)": P(None, *EVERY_AXIS)},
        batch_rules={"": EVERY_AXIS},
    )
