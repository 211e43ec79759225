"""Llama 3 from Hugging Face Transformers, in Flax linen: unrolled layers, and no checkpoints. size: tiny, 8b or 70b."""

import jax.numpy as jnp
from language_model import TINY_VOCABULARY, Tokens, job
from transformers import FlaxLlamaForCausalLM, LlamaConfig

FIELDS = ("hidden_size", "intermediate_size", "num_hidden_layers", "num_attention_heads", "num_key_value_heads")
SIZES = {"tiny": (64, 176, 2, 4, 2), "8b": (4096, 14336, 32, 32, 8), "70b": (8192, 28672, 80, 64, 8)}


def build(mesh, size="tiny", length=""):
    tokens = Tokens.of(size, length)
    vocabulary, dtype = (TINY_VOCABULARY, jnp.float32) if size == "tiny" else (128256, jnp.bfloat16)
    widths = dict(zip(FIELDS, SIZES[size], strict=True))
    config = LlamaConfig(vocab_size=vocabulary, max_position_embeddings=tokens.length, **widths)
    model = FlaxLlamaForCausalLM(config, dtype=dtype, _do_init=False)
    return job(
        mesh,
        tokens,
        vocabulary,
        init_params=lambda key: model.init_weights(key, (1, tokens.length)),
        logits=lambda params, ids: model(ids, params=params).logits,
    )
