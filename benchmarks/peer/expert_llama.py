"""Llama, Gemma, Qwen3 and OPT of benchmarks/published/, written again as a JAX expert would write them for GPUs.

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
WIDTH, HEADS, HEAD, ROWS, LENGTH = 4096, 32, 128, 1024, 4096


class Model(NamedTuple):
    hidden: int
    key_heads: int
    vocabulary: int
    is_tied: bool
    activation: object
    layers: int = 32


MODELS = {
    "llama": Model(14336, 8, 128256, False, jax.nn.silu),
    "gemma": Model(16384, 16, 50304, True, jax.nn.gelu),
    "qwen3": Model(12288, 8, 151936, False, jax.nn.silu, layers=36),
    "opt": Model(16384, 32, 50272, True, jax.nn.relu),
}


def shapes_of_a_layer(model: str) -> dict[str, tuple[int, ...]]:
    m = MODELS[model]
    columns = {"q": HEADS * HEAD, "k": m.key_heads * HEAD, "v": m.key_heads * HEAD, "out": WIDTH, "up": m.hidden}
    shapes = {name: (WIDTH, count) for name, count in columns.items()}
    shapes |= {"down": (m.hidden, WIDTH), "attention_norm": (WIDTH,), "mlp_norm": (WIDTH,)}
    if model == "opt":
        return shapes | {f"{name}_bias": shape[-1:] for name, shape in shapes.items()}
    return shapes | {"gate": shapes["up"]} | ({"q_norm": (HEAD,), "k_norm": (HEAD,)} if model == "qwen3" else {})


def norm(x, w, name):
    """Returns a layer norm if the weights have a bias for it, and otherwise an RMS norm."""
    if f"{name}_bias" not in w:
        return decoder.rms_norm(x, w[name].astype(x.dtype))
    return (jax.nn.standardize(x.astype(jnp.float32)) * w[name] + w[f"{name}_bias"]).astype(x.dtype)


def linear(x, w, name):
    return x @ w[name] + w[f"{name}_bias"] if f"{name}_bias" in w else x @ w[name]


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
        h = pin(norm(pin(x), w, "attention_norm"))
        q, k, v = (pin(linear(h, w, name)).reshape(ROWS, LENGTH, -1, HEAD) for name in "qkv")
        if model == "qwen3":
            q, k = norm(q, w, "q_norm"), norm(k, w, "k_norm")
        if model != "opt":
            q, k = decoder.rotate(q), decoder.rotate(k)
        mixed = named(attend(*map(named, (q, k, v), "qkv")), "mixed")
        x = named(x + pin(linear(mixed.reshape(x.shape), w, "out")), "residual")
        h = pin(norm(x, w, "mlp_norm"))
        up = named(linear(h, w, "up"), "up")
        hidden = m.activation(named(h @ w["gate"], "gate")) * up if "gate" in w else m.activation(up)
        return pin(x + pin(linear(pin(hidden), w, "down"))), None

    def loss(params, batch):
        tables = {name: pin(table.astype(jnp.bfloat16), P()) for name, table in params["tables"].items()}
        layer = jax.checkpoint(block, policy=jax.checkpoint_policies.save_only_these_names(*keep.split("+")))
        x = pin(tables["embed"][batch["inputs"]])
        x, _ = jax.lax.scan(layer, x + tables["positions"] if model == "opt" else x, params["blocks"])
        h = pin(norm(x, params, "final_norm"))
        logits = pin(h @ tables.get("unembed", tables["embed"]).T).astype(jnp.float32)
        return optax.softmax_cross_entropy_with_integer_labels(logits, batch["targets"]).mean()

    def init(_):
        """Only the shapes matter, because this step is compiled and never run."""
        params = {
            "tables": {name: jnp.ones((m.vocabulary, WIDTH)) for name in ("embed", "unembed")[: 2 - m.is_tied]},
            "blocks": {name: jnp.ones((m.layers, *shape)) for name, shape in shapes_of_a_layer(model).items()},
            "final_norm": jnp.ones(WIDTH),
        }
        if model == "opt":
            params["tables"]["positions"], params["final_norm_bias"] = jnp.ones((LENGTH, WIDTH)), jnp.ones(WIDTH)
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
