"""A small character-level transformer that learns the opening of "Alice's Adventures in Wonderland" (1865) by heart.

meshcut train examples/demo.py --mesh data=4,model=2 --steps 300 --run-dir runs/demo
meshcut export runs/demo runs/demo.safetensors
python examples/demo.py runs/demo.safetensors "Alice was"      # writes on from the prompt, without Meshcut's help
"""

import argparse
from pathlib import Path

import jax
import jax.numpy as jnp
import numpy as np
import optax
from jax.sharding import PartitionSpec as P
from safetensors.numpy import load_file

import meshcut

TEXT = np.frombuffer(Path(__file__).with_name("demo.txt").read_bytes(), np.uint8)
LAYERS, WIDTH, HEADS, HIDDEN, ALPHABET = 2, 96, 4, 256, 128
BATCH, LENGTH = 32, 48

SHAPES = {
    "embed": (ALPHABET, WIDTH),
    "positions": (LENGTH, WIDTH),
    "qkv": (LAYERS, WIDTH, HEADS, 3, WIDTH // HEADS),
    "out": (LAYERS, HEADS, WIDTH // HEADS, WIDTH),
    "up": (LAYERS, WIDTH, HIDDEN),
    "down": (LAYERS, HIDDEN, WIDTH),
    "unembed": (WIDTH, ALPHABET),
}
STATE_RULES = {r"^params/(qkv|up)$": P(None, "data", "model"), r"^params/(out|down)$": P(None, "model", "data")}
OPTIMIZER = optax.adamw(optax.warmup_cosine_decay_schedule(5e-4, 6e-3, 20, 300, 3e-4), b2=0.95, eps=1e-6)


def predict(params, characters):
    x = params["embed"][characters] + params["positions"]
    for layer in range(LAYERS):
        q, k, v = jnp.einsum("btd,dhck->cbthk", jax.nn.standardize(x), params["qkv"][layer])
        x += jnp.einsum("bthk,hkd->btd", jax.nn.dot_product_attention(q, k, v, is_causal=True), params["out"][layer])
        x += jax.nn.gelu(jax.nn.standardize(x) @ params["up"][layer]) @ params["down"][layer]
    return jax.nn.standardize(x) @ params["unembed"]


def init(key):
    keys = jax.random.split(key, len(SHAPES))
    params = {name: 0.04 * jax.random.normal(keys[number], SHAPES[name]) for number, name in enumerate(SHAPES)}
    return {"params": params, "opt": OPTIMIZER.init(params)}


def batch(step):
    starts = np.random.default_rng(step).integers(len(TEXT), size=(BATCH, 1))
    passages = TEXT.take(starts + np.arange(LENGTH + 1), mode="wrap").astype(np.int32)
    return {"inputs": passages[:, :-1], "targets": passages[:, 1:]}


def step(state, batch):
    def loss(params):
        logits = predict(params, batch["inputs"])
        return optax.softmax_cross_entropy_with_integer_labels(logits, batch["targets"]).mean()

    value, grads = jax.value_and_grad(loss)(state["params"])
    updates, opt = OPTIMIZER.update(grads, state["opt"], state["params"])
    return {"params": optax.apply_updates(state["params"], updates), "opt": opt}, {"loss": value}


def build(mesh):
    return meshcut.Job(mesh, init, batch, step, STATE_RULES, {"": P("data")}, memory_per_device=64 << 20)


def sample(weights: Path, prompt: str, characters: int = 300) -> str:
    """Continues the prompt with the likeliest character each time, from a file that `meshcut export` wrote."""
    arrays = load_file(weights)
    params = {name: jnp.asarray(arrays[f"params/{name}"]) for name in SHAPES}
    likeliest = jax.jit(lambda window: predict(params, window[None])[0].argmax(-1))
    text = prompt.encode("ascii")
    for _ in range(characters):
        window = text[-LENGTH:]
        text += bytes([likeliest(np.frombuffer(window.ljust(LENGTH), np.uint8)).tolist()[len(window) - 1]])
    return text.decode()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Prints what the trained demo model writes.")
    parser.add_argument("weights", type=Path)
    parser.add_argument("prompt", nargs="?", default="Alice was")
    print(sample(**vars(parser.parse_args())))
