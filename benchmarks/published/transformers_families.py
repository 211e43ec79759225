"""Other families from Hugging Face Transformers, in Flax linen: unrolled layers, dropout, and no checkpoints.

model: gpt2, gemma, bert, t5, whisper, vit or resnet. size: tiny, or full, which is ResNet-50, or a width of 4,096.
"""

from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
import optax
import transformers as hf
from jax.sharding import PartitionSpec as P

import meshcut


class Sizes(NamedTuple):
    width: int
    layers: int
    heads: int
    classes: int
    rows: int
    length: int
    pixels: int


SIZES = {"tiny": Sizes(64, 2, 4, 259, 8, 32, 28), "full": Sizes(4096, 32, 32, 50304, 1024, 4096, 224)}


class Family(NamedTuple):
    """A model's class and configuration, and the shapes of one example's inputs and label."""

    model: Any
    config: Any
    inputs: dict[str, tuple[int, ...]]
    label: tuple[int, ...]
    init_shape: tuple[int, ...]


def family_of(name: str, sizes: Sizes) -> Family:
    width, layers, heads, classes, _, length, pixels = sizes
    text, image = {"input_ids": (length,), "attention_mask": (length,)}, {"pixel_values": (3, pixels, pixels)}
    encoder = {"hidden_size": width, "num_hidden_layers": layers, "num_attention_heads": heads}
    encoder |= {"intermediate_size": 4 * width, "vocab_size": classes, "max_position_embeddings": length}
    match name:
        case "gpt2":
            config = hf.GPT2Config(classes, length, width, layers, heads)
            return Family(hf.FlaxGPT2LMHeadModel, config, text, (length,), (length,))
        case "gemma":
            config = hf.GemmaConfig(num_key_value_heads=heads // 2, head_dim=width // heads, **encoder)
            return Family(hf.FlaxGemmaForCausalLM, config, text, (length,), (length,))
        case "bert":
            return Family(hf.FlaxBertForMaskedLM, hf.BertConfig(**encoder), text, (length,), (length,))
        case "t5":
            widths = {"d_model": width, "d_kv": width // heads // 2, "d_ff": 5 * width // 2, "num_heads": 2 * heads}
            config = hf.T5Config(classes, num_layers=3 * layers // 4, feed_forward_proj="gated-gelu", **widths)
            inputs = text | {"decoder_input_ids": (length,)}
            return Family(hf.FlaxT5ForConditionalGeneration, config, inputs, (length,), (length,))
        case "whisper":
            frames, length = min(2 * length, 3000), min(length, 448)
            half = {"layers": layers, "attention_heads": heads, "ffn_dim": 4 * width}
            halves = {f"{side}_{key}": value for side in ("encoder", "decoder") for key, value in half.items()}
            positions = {"max_source_positions": frames // 2, "max_target_positions": length}
            config = hf.WhisperConfig(classes, d_model=width, pad_token_id=0, **halves, **positions)
            inputs = {"input_features": (80, frames), "decoder_input_ids": (length,)}
            return Family(hf.FlaxWhisperForConditionalGeneration, config, inputs, (length,), (80, frames))
        case "vit":
            config = hf.ViTConfig(image_size=pixels, patch_size=14, num_labels=min(classes, 1000), **encoder)
            return Family(hf.FlaxViTForImageClassification, config, image, (), (pixels, pixels, 3))
        case "resnet":
            small = {"embedding_size": 8, "hidden_sizes": [16, 32], "depths": [1, 1]} if layers == 2 else {}
            config = hf.ResNetConfig(num_labels=min(classes, 1000), **small)
            return Family(hf.FlaxResNetForImageClassification, config, image, (), (pixels, pixels, 3))
    raise ValueError(f"There is no model named {name}.")


def allow_old_clip() -> None:
    """Transformers' T5 calls `jnp.clip` with `a_max`, which JAX no longer takes."""
    clip = jnp.clip
    jnp.clip = lambda x, min=None, max=None, a_max=None: clip(x, min, max if a_max is None else a_max)


def build(mesh, model="gpt2", size="tiny"):
    if model == "t5":
        allow_old_clip()
    family, rows = family_of(model, SIZES[size]), SIZES[size].rows
    network = family.model(family.config, dtype=jnp.float32 if size == "tiny" else jnp.bfloat16, _do_init=False)
    optimizer = optax.chain(optax.clip_by_global_norm(1.0), optax.adamw(1e-3))
    shapes = {
        name: jax.ShapeDtypeStruct((rows, *shape), np.float32 if len(shape) > 1 else np.int32)
        for name, shape in (family.inputs | {"labels": family.label}).items()
    }

    def init(key):
        params, statistics = network.init_weights(key, (1, *family.init_shape)), {}
        if model == "resnet":
            params, statistics = params["params"], params["batch_stats"]
        return {"params": params, "statistics": statistics, "opt": optimizer.init(params), "key": key}

    def batch(step):
        rng = np.random.default_rng(step)

        def draw(name, like):
            if like.dtype == np.float32:
                return rng.standard_normal(like.shape, np.float32)
            return np.ones(like.shape, np.int32) if "mask" in name else rng.integers(0, 259, like.shape, np.int32)

        return {name: draw(name, like) for name, like in shapes.items()}

    def loss(params, statistics, batch, key):
        inputs = {name: batch[name] for name in family.inputs}
        if model == "resnet":
            output, updated = network(**inputs, params={"params": params, "batch_stats": statistics}, train=True)
            statistics = updated["batch_stats"]
        else:
            output = network(**inputs, params=params, dropout_rng=key, train=True)
        logits = output.logits.astype(jnp.float32)
        return optax.softmax_cross_entropy_with_integer_labels(logits, batch["labels"]).mean(), statistics

    def step(state, batch):
        key, dropout_key = jax.random.split(state["key"])
        gradient = jax.value_and_grad(loss, has_aux=True)
        (value, statistics), grads = gradient(state["params"], state["statistics"], batch, dropout_key)
        updates, opt = optimizer.update(grads, state["opt"], state["params"])
        params = optax.apply_updates(state["params"], updates)
        return {"params": params, "statistics": statistics, "opt": opt, "key": key}, {"loss": value}

    return meshcut.Job(mesh, init, batch, step, batch_rules={"": P(next(iter(mesh)))}, batch_shapes=shapes)
