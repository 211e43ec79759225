"""Transformers' Llama with AdamW, checkpointing and bfloat16 autocast. Only the batch is annotated.

meshcut plan benchmarks/pytorch/llama.py --mesh data=64,model=8 --memory 32GB --set size=8B
"""

import torch
from jax.sharding import PartitionSpec as P
from sizes import SIZES
from transformers import LlamaConfig, LlamaForCausalLM

import meshcut.torch


def build(mesh, size="8B"):
    c = SIZES[size]

    def make():
        sizes = {"hidden_size": c.width, "intermediate_size": c.hidden, "num_hidden_layers": c.layers}
        heads = {"num_attention_heads": c.heads, "num_key_value_heads": c.kv_heads}
        model = LlamaForCausalLM(LlamaConfig(vocab_size=c.vocab, use_cache=False, **sizes, **heads))
        model.activation_checkpointing_enable()
        return model, torch.optim.AdamW(model.parameters(), lr=3e-4)

    def step(model, optimizer, ids):
        with torch.autocast("cuda", torch.bfloat16):
            loss = model(ids, labels=ids).loss
        loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
        return {"loss": loss}

    return meshcut.torch.job(mesh, make, step, c.tokens, batch_rules={"": P("data")})
