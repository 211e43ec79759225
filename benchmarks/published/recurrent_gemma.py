"""DeepMind's RecurrentGemma: gated linear recurrences and local attention, in Flax linen. size: tiny or 9b."""

import jax.numpy as jnp
from language_model import TINY_VOCABULARY, Tokens, job
from recurrentgemma.jax import Griffin, GriffinConfig, Preset


def build(mesh, size="tiny"):
    tokens, dtype = Tokens.of(size), jnp.bfloat16
    config = GriffinConfig.from_preset(Preset.RECURRENT_GEMMA_9B_V1, vocab_size=256000)
    if size == "tiny":
        widths = {"width": 64, "lru_width": 64, "mlp_expanded_width": 192, "num_heads": 4, "attention_window_size": 16}
        config = config._replace(vocab_size=TINY_VOCABULARY, block_types=config.block_types[:3], **widths)
        dtype = jnp.float32
    model = Griffin(config, dtype=dtype)
    return job(
        mesh,
        tokens,
        config.vocab_size,
        init_params=lambda key: model.init(key, tokens.positions()[:1], tokens.positions()[:1]),
        logits=lambda params, ids: model.apply(params, ids, tokens.positions(), return_cache=False)[0],
    )
