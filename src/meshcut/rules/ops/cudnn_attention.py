"""Defines the rule for cuDNN's attention, which `jax.nn.dot_product_attention(implementation="cudnn")` calls.

The kernel itself passes through to the GPU's compiler, on each device's share of the batch and the heads.
"""

import math
from typing import Any

import jax
import numpy as np

from meshcut.hardware.target import Work
from meshcut.ir import Op, Value
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Dim, Factor, Rule
from meshcut.rules.registry import rule

_COST_OF_A_FLOP = 1.5
"""The time of one flop of the kernel, with its share of the softmax, in flops of a plain matmul."""
_HEADS_BEFORE_SEQUENCE = 1
"""JAX's number for the layout BNTH. The other is BTNH: batch, sequence, heads and features."""


@rule("dot_product_attention_fwd", "dot_product_attention_bwd")
def cudnn_attention(op: Op) -> Rule:
    """Splits the batch, and the key-value heads evenly. Each key-value head takes its group of query heads along."""
    query, key, value, bias, query_lengths, _, offsets, _, pages, _ = op.operands[:10]
    is_backward = op.name.endswith("bwd")
    head_dim, sequence_dim = (1, 2) if op.params["layout"] == _HEADS_BEFORE_SEQUENCE else (2, 1)
    batch_size, query_heads, key_heads = query.shape[0], query.shape[head_dim], key.shape[head_dim]

    # Offsets and page tables index the whole batch, and the gradient of a broadcast bias sums over what it lacks.
    summed = [size == 1 for size in bias.shape[:2]] if len(op.results) > 3 else [False, False]
    is_random = op.params["dropout_rate"] > 0  # cuDNN draws by position, so a split would change the mask.
    batch = None if is_random or summed[0] or offsets.type.size or pages.type.size else Factor(batch_size)
    heads = None if is_random or summed[1] else _even_factor(key_heads)
    grouped: Dim = (heads, Factor(query_heads // key_heads, _never)) if heads and query_heads > key_heads else heads

    def tensor(along_heads: Dim) -> list[Dim]:
        return [batch, along_heads, None, None] if head_dim == 1 else [batch, None, along_heads, None]

    def whole(array: Value) -> list[Dim]:
        return [None] * array.rank

    bias_dims = whole(bias)
    if bias.type.size:
        bias_dims[:2] = batch if bias.shape[0] == batch_size else None, grouped if bias.shape[1] > 1 else None
    lengths = [batch, *whole(query_lengths)[1:]] if query_lengths.type.size else whole(query_lengths)
    statistics: list[Dim] = [batch, grouped, None]
    inputs = [tensor(grouped), tensor(heads), tensor(heads), bias_dims]
    operands = [*inputs, lengths, lengths, *map(whole, op.operands[6:10])]
    if is_backward:
        operands += [statistics, tensor(grouped), tensor(grouped)]
    results = inputs if is_backward else [tensor(grouped), statistics]

    scores = batch_size * query_heads * query.shape[sequence_dim] * key.shape[sequence_dim]
    flops = 2 * scores * (query.shape[-1] + value.shape[-1]) * (2.5 if is_backward else 1)
    remedy = "cuDNN's dropout cannot be split without changing its mask. Apply dropout outside the attention."

    def lower(context: ShardContext, *blocks: jax.Array) -> Any:
        """Runs the kernel, which sums over each group itself. Lengths in the padding must not be left to chance."""
        return op.primitive.bind(*context.with_zero_padding(blocks), **op.params)

    work = Work(_COST_OF_A_FLOP * (flops / 2 if "CAUSAL" in op.params["mask_type"].name else flops))
    return Rule(operands, results[: len(op.results)], work=work, lower=lower, why_whole=remedy if is_random else "")


def cudnn_model_flops(op: Op) -> float:
    """Returns the flops of the visible keys. The backward kernel also recomputes the scores, which does not count."""
    query, key, value = op.operands[:3]
    sequence_dim = 2 if op.params["layout"] == _HEADS_BEFORE_SEQUENCE else 1
    seen = np.full(query.shape[sequence_dim], key.shape[sequence_dim])
    if "CAUSAL" in op.params["mask_type"].name or op.params["sliding_window_length"]:
        seen = np.minimum(np.arange(len(seen)) + 1, seen).clip(max=op.params["sliding_window_length"] or None)
    scores = math.prod(query.shape[:-1]) * float(seen.mean())
    return 2 * scores * (query.shape[-1] + value.shape[-1]) * (2 if op.name.endswith("bwd") else 1)


def _even_factor(size: int) -> Factor:
    return Factor(size, lambda shards: math.inf if size % shards else 0)


def _never(shards: int) -> float:
    return math.inf
