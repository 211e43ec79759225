"""The 1B decoder of decoder_1b.py in PyTorch: SDPA, autocast to bfloat16, float32 weights, clipping and fused AdamW."""

import argparse
import os
import time

import common
import torch
import torch.nn.functional as F
from torch import nn

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--compile", action="store_true")
parser.add_argument("--deterministic", action="store_true")
parser.add_argument("--cpu", action="store_true", help="rehearses at a tiny size")
args = parser.parse_args()
LAYERS, WIDTH, HEADS, HIDDEN, VOCAB, BATCH, LENGTH = (
    (2, 64, 2, 96, 99, 2, 32) if args.cpu else (16, 2048, 16, 6144, 32768, 4, 8192)
)
device = "cpu" if args.cpu else "cuda"
wait = (lambda *_: None) if args.cpu else (lambda *_: torch.cuda.synchronize())
if args.deterministic:
    os.environ["CUBLAS_WORKSPACE_CONFIG"] = ":4096:8"
    torch.use_deterministic_algorithms(True)
    torch.utils.deterministic.fill_uninitialized_memory = False


def norm(x, scale):
    return F.rms_norm(x, (WIDTH,), scale.to(x.dtype), 1e-6)


def rotate(x, cos, sin):
    low, high = x.chunk(2, -1)
    return torch.cat([low * cos - high * sin, high * cos + low * sin], -1)


class Block(nn.Module):
    def __init__(self):
        super().__init__()
        self.q, self.k, self.v, self.o = (nn.Linear(WIDTH, WIDTH, bias=False) for _ in range(4))
        self.gate, self.up, self.down = (nn.Linear(*s, bias=False) for s in [(WIDTH, HIDDEN)] * 2 + [(HIDDEN, WIDTH)])
        self.first, self.second = (nn.Parameter(torch.ones(WIDTH)) for _ in range(2))

    def forward(self, x, cos, sin):
        h = norm(x, self.first)
        q, k, v = (f(h).unflatten(-1, (HEADS, -1)) for f in (self.q, self.k, self.v))
        q, k, v = (a.transpose(1, 2) for a in (rotate(q, cos, sin), rotate(k, cos, sin), v))
        x = x + self.o(F.scaled_dot_product_attention(q, k, v, is_causal=True).transpose(1, 2).flatten(2))
        h = norm(x, self.second)
        return x + self.down(F.silu(self.gate(h)) * self.up(h))


class Head(nn.Module):
    def __init__(self):
        super().__init__()
        self.scale, self.unembed = nn.Parameter(torch.ones(WIDTH)), nn.Linear(WIDTH, VOCAB, bias=False)

    def forward(self, x, targets):
        return F.cross_entropy(self.unembed(norm(x, self.scale)).float().flatten(0, 1), targets.flatten())


def loss(layers):
    with torch.autocast(device, torch.bfloat16):
        x = embed(tokens[:, :-1]).bfloat16()
        for block in layers:
            x = block(x, cos, sin)
        return head(x, tokens[:, 1:])


def step():
    value = loss(blocks)
    value.backward()
    nn.utils.clip_grad_norm_(weights, 1.0)
    optimizer.step()
    optimizer.zero_grad()
    return value


common.prepare()
began = time.time()
with torch.device(device):
    embed, blocks, head = nn.Embedding(VOCAB, WIDTH), [Block() for _ in range(LAYERS)], Head()
    half = WIDTH // HEADS // 2
    angle = torch.arange(LENGTH)[:, None, None] * 10000.0 ** (-torch.arange(half) / half)
    cos, sin, tokens = angle.cos().bfloat16(), angle.sin().bfloat16(), torch.randint(VOCAB, (BATCH, LENGTH + 1))
weights = [w for module in [embed, head, *blocks] for w in module.parameters()]
optimizer = torch.optim.AdamW(weights, 3e-4, eps=1e-6, fused=True)
for module in [head, *blocks] if args.compile else ():
    module.compile()
loss(blocks[:2]).backward()
optimizer.zero_grad()
wait()
ready = time.time() - began
torch.cuda.empty_cache()
with common.alone():
    ms = common.milliseconds(step, wait, rounds=3, calls=3)
    peak = 0 if args.cpu else torch.cuda.max_memory_allocated()
    common.say(torch=vars(args), step_ms=round(ms, 1), ready_s=round(ready, 1), peak_gb=round(peak / 1e9, 1))
    if not args.cpu:
        with torch.profiler.profile(activities=[torch.profiler.ProfilerActivity.CUDA]) as profile:
            wait(step())
        rows = sorted(profile.key_averages(), key=lambda e: -e.device_time_total)[:14]
        common.say(top={e.key[:56]: round(e.device_time_total / 1e3, 1) for e in rows})
    os._exit(0)
