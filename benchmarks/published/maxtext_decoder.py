"""MaxText's decoder, set up as it is for one device. size: tiny, tiny-mixtral, 8b, 70b, mixtral or qwen3.

Other settings go to MaxText's configuration. `attention=flash` uses a Pallas kernel, and so does `sparse_matmul=True`
with `megablox=True`, inside a `shard_map`. `capacity_factor=1.25` gives the dense mixture of experts a capacity.
"""

import os
from importlib.resources import files

import jax
import jax.numpy as jnp
import numpy as np
from jax.sharding import Mesh
from language_model import TINY_VOCABULARY, Tokens, job

TINY = {
    "base_emb_dim": 64,
    "base_num_query_heads": 4,
    "base_num_kv_heads": 2,
    "head_dim": 16,
    "base_mlp_dim": 128,
    "base_num_decoder_layers": 2,
    "vocab_size": TINY_VOCABULARY,
    "dtype": "float32",
}
EXPERTS = {"decoder_block": "mixtral", "num_experts": 4, "num_experts_per_tok": 2, "base_moe_mlp_dim": 128}
SIZES = {
    "tiny": TINY,
    "tiny-mixtral": TINY | EXPERTS,
    "8b": {"model_name": "llama3-8b"},
    "70b": {"model_name": "llama3-70b"},
    "mixtral": {"model_name": "mixtral-8x7b"},
    "qwen3": {"model_name": "qwen3-8b"},
}
OFFLINE = {"run_name": "meshcut", "enable_checkpointing": False, "skip_jax_distributed_system": True}
PLAIN = {"hardware": "cpu", "log_config": False, "attention": "dot_product", "sparse_matmul": False, "megablox": False}


def build(mesh, size="tiny", length="", **settings):
    os.environ.setdefault("DECOUPLE_GCLOUD", "TRUE")  # MaxText reads this as it is imported.
    from maxtext.configs import pyconfig
    from maxtext.models.models import transformer_as_linen

    tokens = Tokens.of(size, length)
    lengths = {"max_target_length": tokens.length, "max_prefill_predict_length": tokens.length // 2}
    options = OFFLINE | PLAIN | lengths | {"per_device_batch_size": tokens.rows} | SIZES[size] | settings
    base = str(files("maxtext") / "configs" / "base.yml")
    config = pyconfig.initialize(["", base, *(f"{name}={value}" for name, value in options.items())])
    one_device = Mesh(np.reshape(jax.devices()[:1], [1] * len(config.mesh_axes)), config.mesh_axes)
    model = transformer_as_linen(config, one_device, None, model_mode="train")

    def init_params(key):
        return model.init(dict.fromkeys(("params", "dropout", "aqt"), key), tokens.positions(), tokens.positions())

    def logits(params, ids):
        rngs = dict.fromkeys(("params", "dropout"), jax.random.key(0))
        options = {"enable_dropout": False, "rngs": rngs, "mutable": ["intermediates"]}
        return model.apply(params, ids, tokens.positions(), decoder_segment_ids=jnp.ones_like(ids), **options)[0]

    return job(mesh, tokens, config.vocab_size, init_params, logits)
