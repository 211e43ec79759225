"""Fine-tunes a published Llama, such as SmolLM2, in bfloat16 with a float32 master copy.

    meshcut tokenize 'corpus/*.jsonl' tokens --tokenizer MODEL_DIR
    meshcut train examples/finetune.py --mesh data=4 --steps 20 --run-dir runs/tuned \\
        --set model=MODEL_DIR --set tokens=tokens --init-from params=MODEL_DIR
    meshcut export runs/tuned tuned/model.safetensors --only ^params/ --rename ^params/=

The leaves have the names that Transformers gives them. `init` is written as for training from scratch: it draws the
master copy and rounds the parameters from it, and `--init-from` fills both.
"""

import json
from pathlib import Path

import jax
import jax.numpy as jnp
import optax
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.data import TokenFiles


def read_config(model):
    config = json.loads(Path(model, "config.json").read_text())
    rope = config.get("rope_parameters") or config.get("rope_scaling") or {}
    has_biases = config.get("attention_bias") or config.get("mlp_bias")
    if config["model_type"] != "llama" or has_biases or rope.get("rope_type", rope.get("type", "default")) != "default":
        raise meshcut.BadInput(f"{model} is not a Llama without biases and with plain rotary positions. Name another.")
    return {"head_dim": config["hidden_size"] // config["num_attention_heads"]} | config | rope


def shapes_of(config):
    width, hidden, table = (
        config["hidden_size"],
        config["intermediate_size"],
        (config["vocab_size"], config["hidden_size"]),
    )
    queries, keys = (config["head_dim"] * config[heads] for heads in ("num_attention_heads", "num_key_value_heads"))
    layer = {
        "input_layernorm": (width,),
        "self_attn.q_proj": (queries, width),
        "self_attn.k_proj": (keys, width),
        "self_attn.v_proj": (keys, width),
        "self_attn.o_proj": (width, queries),
        "post_attention_layernorm": (width,),
        "mlp.gate_proj": (hidden, width),
        "mlp.up_proj": (hidden, width),
        "mlp.down_proj": (width, hidden),
    }
    shapes = {f"model.layers.{n}.{name}": layer[name] for n in range(config["num_hidden_layers"]) for name in layer}
    shapes |= {"model.embed_tokens": table, "model.norm": (width,)}
    shapes |= {} if config["tie_word_embeddings"] else {"lm_head": table}
    return {f"{name}.weight": shape for name, shape in shapes.items()}


def logits(config, params, tokens):
    """The weights and the operands of matmuls are bfloat16, and all else is float32."""
    depth = config["head_dim"]
    angles = jnp.arange(tokens.shape[1])[:, None, None] * config["rope_theta"] ** (-jnp.arange(0, depth, 2) / depth)

    def norm(x, name):
        return x * jax.lax.rsqrt((x * x).mean(-1, keepdims=True) + config["rms_norm_eps"]) * params[f"{name}.weight"]

    def linear(x, name):
        weight = params[f"{name}.weight"]
        return jnp.einsum("bti,oi->bto", x.astype(weight.dtype), weight, preferred_element_type=jnp.float32)

    def rotated(x):
        (a, b), cos, sin = jnp.split(x, 2, -1), jnp.cos(angles), jnp.sin(angles)
        return jnp.concatenate([a * cos - b * sin, b * cos + a * sin], -1)

    x = params["model.embed_tokens.weight"][tokens].astype(jnp.float32)
    for number in range(config["num_hidden_layers"]):
        layer = f"model.layers.{number}"
        h = norm(x, f"{layer}.input_layernorm")
        q, k, v = (linear(h, f"{layer}.self_attn.{each}_proj").reshape(*tokens.shape, -1, depth) for each in "qkv")
        attended = jax.nn.dot_product_attention(rotated(q), rotated(k), v, is_causal=True)
        x += linear(attended.reshape(*tokens.shape, -1), f"{layer}.self_attn.o_proj")
        h = norm(x, f"{layer}.post_attention_layernorm")
        gated = jax.nn.silu(linear(h, f"{layer}.mlp.gate_proj")) * linear(h, f"{layer}.mlp.up_proj")
        x += linear(gated, f"{layer}.mlp.down_proj")
    return linear(norm(x, "model.norm"), "model.embed_tokens" if config["tie_word_embeddings"] else "lm_head")


def cast(tree, dtype):
    return jax.tree.map(lambda leaf: leaf.astype(dtype), tree)


def build(mesh, model, tokens, batch_size="4", length="128", learning_rate="1e-4", token_dtype=None):
    config = read_config(model)
    optimizer = optax.chain(optax.clip_by_global_norm(1.0), optax.adamw(float(learning_rate), weight_decay=0.01))

    def init(key):
        shapes = shapes_of(config)
        master = {
            name: 0.02 * jax.random.normal(each, shape) if len(shape) == 2 else jnp.ones(shape)
            for each, (name, shape) in zip(jax.random.split(key, len(shapes)), shapes.items(), strict=True)
        }
        return {"params": cast(master, jnp.bfloat16), "master": master, "opt": optimizer.init(master)}

    def loss(params, batch):
        scores = logits(config, params, batch["inputs"])
        return optax.softmax_cross_entropy_with_integer_labels(scores, batch["targets"]).mean()

    def step(state, batch):
        value, grads = jax.value_and_grad(loss)(state["params"], batch)
        updates, opt = optimizer.update(cast(grads, jnp.float32), state["opt"], state["master"])
        master = optax.apply_updates(state["master"], updates)
        return {"params": cast(master, jnp.bfloat16), "master": master, "opt": opt}, {"loss": value}

    batch = TokenFiles(tokens, int(batch_size), int(length), dtype=token_dtype)
    return meshcut.Job(mesh, init, batch, step, batch_rules={"": P("data")})
