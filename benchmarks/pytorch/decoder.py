"""The model of examples/decoder.py at size "small" in PyTorch, with the same shardings and the same batches."""

import numpy as np
import torch
import torch.nn.functional as F
from jax.sharding import PartitionSpec as P
from torch import nn
from torch.utils.checkpoint import checkpoint

import meshcut.torch

LAYERS, WIDTH, HEAD, HIDDEN, VOCAB, BATCH, LENGTH = 8, 512, 64, 1792, 8192, 32, 128
STATE_RULES = {
    r"^params/.*(embed|wq|wk|wv|gate|up)\.weight$": P("model", "data"),
    r"^params/.*(wo|down)\.weight$": P("data", "model"),
}


def rotate(x):
    angle = torch.arange(LENGTH)[:, None] * 10000.0 ** (-torch.arange(HEAD // 2) / (HEAD // 2))
    (low, high), cos, sin = x.chunk(2, -1), angle.cos(), angle.sin()
    return torch.cat([low * cos - high * sin, high * cos + low * sin], -1)


class Block(nn.Module):
    def __init__(self):
        super().__init__()
        self.attn_norm, self.mlp_norm = nn.RMSNorm(WIDTH, 1e-6), nn.RMSNorm(WIDTH, 1e-6)
        self.wq, self.wk, self.wv, self.wo = (nn.Linear(WIDTH, WIDTH, bias=False) for _ in range(4))
        self.gate, self.up = (nn.Linear(WIDTH, HIDDEN, bias=False) for _ in range(2))
        self.down = nn.Linear(HIDDEN, WIDTH, bias=False)

    def forward(self, x):
        h = self.attn_norm(x)
        q, k, v = (f(h).unflatten(-1, (-1, HEAD)).transpose(1, 2) for f in (self.wq, self.wk, self.wv))
        mixed = F.scaled_dot_product_attention(rotate(q), rotate(k), v, is_causal=True)
        x = x + self.wo(mixed.transpose(1, 2).flatten(2))
        h = self.mlp_norm(x)
        return x + self.down(F.silu(self.gate(h)) * self.up(h))


class Decoder(nn.Module):
    def __init__(self, is_checkpointed):
        super().__init__()
        self.embed, self.blocks = nn.Embedding(VOCAB, WIDTH), nn.ModuleList(Block() for _ in range(LAYERS))
        self.final_norm, self.unembed = nn.RMSNorm(WIDTH, 1e-6), nn.Linear(WIDTH, VOCAB, bias=False)
        self.is_checkpointed = is_checkpointed

    def forward(self, tokens):
        x = self.embed(tokens)
        for block in self.blocks:
            x = checkpoint(block, x, use_reentrant=False) if self.is_checkpointed else block(x)
        return self.unembed(self.final_norm(x))


def batch(step):
    tokens = np.random.default_rng(step).zipf(1.2, (BATCH, LENGTH + 1)) % VOCAB
    return {"inputs": tokens[:, :-1], "targets": tokens[:, 1:]}


def step(model, optimizer, batch):
    loss = F.cross_entropy(model(batch["inputs"]).flatten(0, 1), batch["targets"].flatten())
    loss.backward()
    norm = nn.utils.clip_grad_norm_(model.parameters(), 1.0)
    optimizer.step()
    optimizer.zero_grad()
    return {"loss": loss, "grad_norm": norm}


def build(mesh, checkpointed="yes"):
    def make():
        model = Decoder(checkpointed == "yes")
        return model, torch.optim.AdamW(model.parameters(), 3e-4, eps=1e-6, weight_decay=1e-4)

    rules = {"state_rules": STATE_RULES, "batch_rules": {"": P("data")}}
    return meshcut.torch.job(mesh, make, step, batch, memory_per_device=256 << 20, **rules)
