"""Penzai's Llama-like transformer, whose arrays have named axes. It has no checkpoints. size: tiny or 8b."""

import jax.numpy as jnp
from language_model import TINY_VOCABULARY, Tokens, job
from penzai import pz
from penzai.models.transformer.variants.llamalike_common import LlamalikeTransformerConfig, build_llamalike_transformer

FIELDS = ("embedding_dim", "mlp_hidden_dim", "num_decoder_blocks", "num_kv_heads", "query_head_multiplier")
SIZES = {"tiny": (64, 176, 2, 2, 2), "8b": (4096, 14336, 32, 8, 4)}


def build(mesh, size="tiny"):
    tiny = size == "tiny"
    config = LlamalikeTransformerConfig(
        **dict(zip(FIELDS, SIZES[size], strict=True)),
        projection_dim=16 if tiny else 128,
        vocab_size=TINY_VOCABULARY if tiny else 128256,
        mlp_variant="swiglu",
        tie_embedder_and_logits=False,
        activation_dtype=jnp.float32 if tiny else jnp.bfloat16,
    )
    skeleton = build_llamalike_transformer(config, init_base_rng=None)

    def init_params(key):
        _, params = pz.unbind_params(build_llamalike_transformer(config, key), freeze=True)
        return {param.label: param.value for param in params}

    def logits(params, ids):
        model = pz.bind_variables(
            skeleton, [pz.ParameterValue(label=label, value=value) for label, value in params.items()]
        )
        return model(pz.nx.wrap(ids, "batch", "seq")).unwrap("batch", "seq", "vocabulary")

    return job(mesh, Tokens.of(size), config.vocab_size, init_params, logits)
