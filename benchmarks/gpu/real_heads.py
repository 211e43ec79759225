"""Saves the queries, keys, values and incoming gradients of every head of a published model, for exactness.py --heads-from.

usage: real_heads.py MODEL TEXT OUT.npz
"""

import sys
from pathlib import Path

import numpy as np
import torch
from transformers import AttentionInterface, AutoModelForCausalLM, AutoTokenizer

LENGTH, seen = 1024, []


def recording(module, q, k, v, mask, scaling=None, **_):
    k, v = (each.repeat_interleave(q.shape[1] // k.shape[1], 1) for each in (k, v))
    out = torch.nn.functional.scaled_dot_product_attention(q, k, v, is_causal=True, scale=scaling)
    seen.append((q, k, v, out))
    return out.transpose(1, 2).contiguous(), None


AttentionInterface.register("recording", recording)
model = AutoModelForCausalLM.from_pretrained(sys.argv[1], dtype=torch.float32, attn_implementation="recording")
ids = AutoTokenizer.from_pretrained(sys.argv[1])(Path(sys.argv[2]).read_text(), return_tensors="pt").input_ids[
    :, :LENGTH
]
loss = model(ids, labels=ids, use_cache=False).loss
douts = torch.autograd.grad(loss, [each[3] for each in seen])
layers = torch.stack([torch.stack([*each[:3], dout]) for each, dout in zip(seen, douts)]).detach()
np.savez(sys.argv[3], layers=layers.transpose(-2, -3).numpy())
print(f"loss {loss.item():.2f}, arrays {tuple(layers.shape)}")
