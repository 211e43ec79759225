"""The model of examples/decoder.py in PyTorch, split as an expert would: FSDP2 over tensor parallelism."""

import torch
from torch import nn
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.distributed.tensor import DTensor, Replicate
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from torch.nn import functional

Weights = dict[str, torch.Tensor]
SPLIT_BY_OUTPUT, SPLIT_BY_INPUT = ("wq", "wk", "wv", "gate", "up"), ("wo", "down")


def linear(matrix: torch.Tensor) -> nn.Linear:
    layer = nn.Linear(*matrix.shape, bias=False, device="meta")
    layer.weight = nn.Parameter(matrix.T.contiguous())
    return layer


def rotate(x: torch.Tensor, cos: torch.Tensor, sin: torch.Tensor) -> torch.Tensor:
    low, high = x.chunk(2, -1)
    return torch.cat([low * cos - high * sin, high * cos + low * sin], -1)


class Block(nn.Module):
    def __init__(self, weights: Weights, layer: int):
        super().__init__()
        _, width, _, self.head = weights["wq"].shape
        self.attn_norm, self.mlp_norm = nn.RMSNorm(width, 1e-6), nn.RMSNorm(width, 1e-6)
        for name in SPLIT_BY_OUTPUT:
            self.add_module(name, linear(weights[name][layer].reshape(width, -1)))
        for name in SPLIT_BY_INPUT:
            self.add_module(name, linear(weights[name][layer].reshape(-1, width)))

    def forward(self, x: torch.Tensor, *angles: torch.Tensor) -> torch.Tensor:
        h = self.attn_norm(x)
        q, k, v = (each(h).unflatten(-1, (-1, self.head)).transpose(1, 2) for each in (self.wq, self.wk, self.wv))
        mixed = functional.scaled_dot_product_attention(rotate(q, *angles), rotate(k, *angles), v, is_causal=True)
        x = x + self.wo(mixed.transpose(1, 2).flatten(2))
        h = self.mlp_norm(x)
        return x + self.down(functional.silu(self.gate(h)) * self.up(h))


class Decoder(nn.Module):
    def __init__(self, weights: Weights, length: int):
        super().__init__()
        layers, width, _, head = weights["wq"].shape
        self.embed = nn.Embedding.from_pretrained(weights["embed"], freeze=False)
        self.blocks = nn.ModuleList(Block(weights, layer) for layer in range(layers))
        self.final_norm, self.unembed = nn.RMSNorm(width, 1e-6), linear(weights["unembed"])
        angle = torch.arange(length)[:, None] * 10000.0 ** (-torch.arange(head // 2) / (head // 2))
        self.angles = angle.cos(), angle.sin()

    def forward(self, tokens: torch.Tensor) -> torch.Tensor:
        x = self.embed(tokens)
        for block in self.blocks:
            x = block(x, *self.angles)
        return self.unembed(self.final_norm(x))


def split(model: Decoder, mesh: DeviceMesh, dtype: torch.dtype, compiles: bool) -> None:
    """Shards the model in place. It keeps gathered weights and all activations, which is fastest."""
    ends = {"embed": RowwiseParallel(input_layouts=Replicate()), "unembed": ColwiseParallel(use_local_output=False)}
    parallelize_module(model, mesh["model"], ends)
    for block in model.blocks:
        plan = dict.fromkeys(SPLIT_BY_OUTPUT, ColwiseParallel()) | dict.fromkeys(SPLIT_BY_INPUT, RowwiseParallel())
        parallelize_module(block, mesh["model"], plan)
        for norm in (block.attn_norm, block.mlp_norm):  # One all-reduce of its gradient then serves all its readers.
            norm.register_forward_hook(lambda _, __, h: DTensor.from_local(h, mesh["model"], [Replicate()]))
        if compiles:
            block.compile()
    policy = MixedPrecisionPolicy(dtype, torch.float32)
    for module in (*model.blocks, model):
        fully_shard(module, mesh=mesh["data"], mp_policy=policy, reshard_after_forward=False)
