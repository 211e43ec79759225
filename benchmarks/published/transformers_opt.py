"""OPT from Hugging Face Transformers, in Flax linen, without dropout: unrolled layers, biases. size: tiny or 7b."""

import jax.numpy as jnp
from language_model import TINY_VOCABULARY, Tokens, job
from transformers import FlaxOPTForCausalLM, OPTConfig

FIELDS = ("hidden_size", "ffn_dim", "num_hidden_layers", "num_attention_heads")
SIZES = {"tiny": (64, 256, 2, 4), "7b": (4096, 16384, 32, 32)}


def build(mesh, size="tiny"):
    tokens = Tokens.of(size)
    vocabulary, dtype = (TINY_VOCABULARY, jnp.float32) if size == "tiny" else (50272, jnp.bfloat16)
    widths = dict(zip(FIELDS, SIZES[size], strict=True))
    config = OPTConfig(vocab_size=vocabulary, max_position_embeddings=tokens.length, dropout=0.0, **widths)
    model = FlaxOPTForCausalLM(config, dtype=dtype, _do_init=False)
    return job(
        mesh,
        tokens,
        vocabulary,
        init_params=lambda key: model.init_weights(key, (1, tokens.length)),
        logits=lambda params, ids: model(ids, params=params).logits,
    )
