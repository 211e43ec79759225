"""Transformers' Llama at the size of decoder_1b.py. It is a job file for `meshcut train`, and run as a script it times eager PyTorch."""

import os
import sys

import numpy as np
import torch
from transformers import LlamaConfig, LlamaForCausalLM

LAYERS, WIDTH, HEADS, HIDDEN, VOCAB, BATCH, LENGTH = (
    (2, 64, 2, 96, 99, 2, 32) if os.environ.get("TINY") else (16, 2048, 16, 6144, 32768, 4, 8192)
)


def tokens(step):
    return np.random.default_rng(step).integers(0, VOCAB, (BATCH, LENGTH))


def make(**more):
    sizes = dict(hidden_size=WIDTH, intermediate_size=HIDDEN, num_hidden_layers=LAYERS, num_attention_heads=HEADS)
    model = LlamaForCausalLM(LlamaConfig(vocab_size=VOCAB, max_position_embeddings=LENGTH, use_cache=False, **sizes))
    return model, torch.optim.AdamW(model.parameters(), lr=3e-4, **more)


def step(model, optimizer, ids):
    with torch.autocast("cuda", torch.bfloat16):
        loss = model(ids, labels=ids).loss
    loss.backward()
    torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
    optimizer.step()
    optimizer.zero_grad()
    return {"loss": loss}


def build(mesh):
    import meshcut.torch

    return meshcut.torch.job(mesh, make, step, tokens)


if __name__ == "__main__":
    import common

    with common.alone():
        with torch.device("cpu" if os.environ.get("TINY") else "cuda"):
            parts, ids = make(fused=True), torch.tensor(tokens(0))
        ms = common.milliseconds(lambda: step(*parts, ids), lambda result: result["loss"].item(), 3, 3)
        common.say(
            torch="Transformers' Llama", step_ms=round(ms, 1), peak_gb=round(torch.cuda.max_memory_allocated() / 1e9, 1)
        )
        sys.stdout.flush()
        os._exit(0)
