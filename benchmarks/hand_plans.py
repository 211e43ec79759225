"""The bytes that one device sends in a step when an expert places every collective.

docs/internals/hand-plans.md derives them.
"""

import runpy
import sys

import numpy as np
from runs import EXAMPLES

DEVICES = 512


def config(example: str, size: str = "full"):
    if str(EXAMPLES) not in sys.path:
        sys.path.insert(0, str(EXAMPLES))
    return runpy.run_path(str(EXAMPLES / f"{example}.py"))["SIZES"][size]


def share(ways: int) -> float:
    """Of an array, what a device sends when `ways` devices gather it, reduce-scatter it or exchange it all-to-all."""
    return (ways - 1) / ways


def item_bytes(c) -> int:
    return np.dtype(c.dtype).itemsize


def term_bytes(c) -> int:
    """An element of a partial sum is at least float32."""
    return max(item_bytes(c), 4)


def dense_transformer(c, layer_weights: int, other_weights: int, tokens: int, microbatches: int = 1) -> float:
    """FSDP with Megatron and a sequence-parallel residual stream, at the best degree of tensor parallelism."""

    gather, scatter = item_bytes(c), term_bytes(c)

    def sent(tensor: int) -> float:
        data = DEVICES // tensor
        weights = (2 * gather + scatter) * c.layers * layer_weights + (gather + scatter) * other_weights
        stream = ((6 * c.layers + 2) * gather + (5 * c.layers + 2) * scatter) * tokens / data * c.width
        return microbatches * weights / tensor * share(data) + stream * share(tensor)

    return min(map(sent, (1, 2, 4, 8)))


def decoder(c) -> float:
    return dense_transformer(c, 4 * c.width**2 + 3 * c.width * c.hidden, 2 * c.vocab * c.width, c.batch * c.length)


def gqa_lm(c) -> float:
    layer = 2 * c.width**2 * (c.heads + c.kv_heads) // c.heads + 3 * c.width * c.hidden
    return dense_transformer(c, layer, c.vocab * c.width, c.batch * c.length, c.microbatches)


def vit(c) -> float:
    patches = (c.image // c.patch) ** 2
    other = (3 * c.patch**2 + patches + c.classes) * c.width
    return dense_transformer(c, 12 * c.width**2, other, c.batch * (patches + 1))


def moe(c) -> float:
    """The batch over every device, and each expert shared by DEVICES / experts of them. Gathered weights are kept."""
    dense = (c.layers * (4 * c.width + c.experts) + c.vocab + c.length) * c.width * share(DEVICES)
    experts = c.layers * 2 * c.width * c.hidden * share(DEVICES // c.experts)
    dispatch = 6 * c.layers * c.batch / DEVICES * c.experts * c.capacity * c.width * share(c.experts)
    return (item_bytes(c) + term_bytes(c)) * (dense + experts) + item_bytes(c) * dispatch


def long_context(c) -> float:
    """Tokens stay where they are. Gathered weights are kept."""
    weights = (12 * c.layers * c.width + 2 * c.vocab) * c.width * share(DEVICES)
    halo, summaries = c.block, c.length // c.block * share(DEVICES // c.batch)
    gathered = weights + c.layers * 2 * (3 * halo + 2 * summaries) * c.width
    return item_bytes(c) * gathered + term_bytes(c) * (weights + c.layers * 2 * summaries * c.width)


def recommender(c, row_ways: int = 16) -> float:
    """The tables never move: ids go to them, and partial lookups come back. Everything has four bytes."""
    column_ways = DEVICES // row_ways
    ids = c.batch * (c.fields + c.history) * share(DEVICES)
    looked_up = c.batch * (c.fields + 1) * c.width / column_ways
    lookups = 2 * looked_up * (share(row_ways) + share(column_ways) / row_ways)
    pairs = (c.fields + 2) * (c.fields + 1) // 2
    mlps = 2 * (13 + 2 * c.width + pairs + c.hidden + 1) * c.hidden * share(DEVICES)
    return 4 * (ids + lookups + mlps)


PLANS = {plan.__name__: plan for plan in (decoder, gqa_lm, vit, moe, long_context, recommender)}


def sent_bytes(example: str) -> float:
    return PLANS[example](config(example))


def decoder_matmul_flops(c) -> int:
    """Executed in one step, with the recomputation: all of a block but its last matmul."""
    tokens = c.batch * c.length
    forward = 2 * tokens * c.layers * (4 * c.width**2 + 3 * c.width * c.hidden + 2 * c.length * c.width)
    return 4 * forward + 6 * tokens * c.width * c.vocab - 2 * tokens * c.layers * c.width * c.hidden


if __name__ == "__main__":
    for name in PLANS:
        print(f"{name:<14}{sent_bytes(name) / 1e9:10.3f} GB")
