"""The Mamba-2 state-space model of the package mamba2-jax, in Flax NNX. It has no checkpoints. size: tiny or 2.7b."""

from flax import nnx
from language_model import TINY_VOCABULARY, Tokens, job
from mamba2_jax import Mamba2Config, Mamba2ForCausalLM

SIZES = {
    "tiny": Mamba2Config(TINY_VOCABULARY, hidden_size=32, num_hidden_layers=2, state_size=8, head_dim=8, chunk_size=8),
    "2.7b": Mamba2Config(vocab_size=50288, hidden_size=2560, num_hidden_layers=64),
}


def build(mesh, size="tiny"):
    config = SIZES[size]
    structure = nnx.graphdef(nnx.eval_shape(lambda: Mamba2ForCausalLM(config, rngs=nnx.Rngs(0))))
    return job(
        mesh,
        Tokens.of(size),
        config.vocab_size,
        init_params=lambda key: nnx.state(Mamba2ForCausalLM(config, rngs=nnx.Rngs(key))),
        logits=lambda params, ids: nnx.merge(structure, params)(ids)["logits"],
    )
