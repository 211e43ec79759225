"""Transformers' models have the usual formula's flops: six for an active weight, and twelve for a visible key."""

import numpy as np
import pytest
import torch
import transformers

import meshcut.torch

LAYERS, BATCH, LENGTH, WIDTH, HEADS, KEY_HEADS, HIDDEN, VOCAB, WINDOW = 2, 2, 256, 64, 4, 2, 96, 100, 32
EXPERTS, CHOICES = 8, 2
SEEN = np.arange(LENGTH) + 1
CAUSAL_KEYS, WINDOW_KEYS = SEEN.mean(), np.minimum(SEEN, WINDOW).mean()
MIXTURE = {"num_local_experts": EXPERTS, "num_experts_per_tok": CHOICES}
CASES = {
    "llama": ("llama", {}, CAUSAL_KEYS),
    "eager": ("llama", {"attn_implementation": "eager"}, CAUSAL_KEYS),
    "window": ("mistral", {"sliding_window": WINDOW}, WINDOW_KEYS),
    "cap": ("gemma2", {"sliding_window": WINDOW, "attn_implementation": "eager"}, (WINDOW_KEYS + CAUSAL_KEYS) / 2),
    "mixture": ("mixtral", MIXTURE, CAUSAL_KEYS),
    "sinks": ("gpt_oss", MIXTURE | {"sliding_window": WINDOW}, (WINDOW_KEYS + CAUSAL_KEYS) / 2),
}


@pytest.mark.parametrize(
    ("name", "reentrant"), [*((name, None) for name in CASES), ("llama", False), ("llama", True), ("mixture", False)]
)
def test_the_flops_are_those_of_the_formula(name, reentrant):
    family, settings, keys = CASES[name]

    def make():
        sizes = {"hidden_size": WIDTH, "intermediate_size": HIDDEN, "num_hidden_layers": LAYERS, "vocab_size": VOCAB}
        heads = {"num_attention_heads": HEADS, "num_key_value_heads": KEY_HEADS, "head_dim": WIDTH // HEADS}
        config = transformers.AutoConfig.for_model(family, use_cache=False, **sizes, **heads, **settings)
        model = transformers.AutoModelForCausalLM.from_config(config)
        if reentrant is not None:
            model.activation_checkpointing_enable({"use_reentrant": reentrant})
        return model, torch.optim.SGD(model.parameters(), 0.1)

    def step(model, optimizer, ids):
        loss = model(ids, attention_mask=ids != 0 if name == "window" else None, labels=ids).loss
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        return {"loss": loss}

    job = meshcut.torch.job({"data": 1}, make, step, lambda number: torch.ones(BATCH, LENGTH, dtype=torch.int64))
    plan = meshcut.plan(job)
    is_mixture = "num_local_experts" in settings
    feed_forward = 3 * WIDTH * HIDDEN * CHOICES + WIDTH * EXPERTS if is_mixture else 3 * WIDTH * HIDDEN
    weights = LAYERS * (2 * WIDTH**2 * (1 + KEY_HEADS / HEADS) + feed_forward) + WIDTH * VOCAB
    assert plan.model_flops == pytest.approx(BATCH * LENGTH * (6 * weights + 12 * LAYERS * WIDTH * keys), 0.01)
    assert not any("not fused" in each for each in plan.warnings)
