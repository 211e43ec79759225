"""Integer-only work, which must match one device bit for bit: statistics of a stream of documents.

It keeps a count-min sketch of word pairs, a HyperLogLog of distinct ones and the commonest words, finds
near-duplicate documents by MinHash, and joins them into clusters with a loop whose length depends on the data.
"""

from dataclasses import dataclass

import jax
import jax.numpy as jnp
import synthetic
from jax import lax
from jax.sharding import PartitionSpec as P

import meshcut

TOP_WORDS = 8
REGISTER_BITS = 6


@dataclass(frozen=True)
class Config:
    vocab: int
    sketch_rows: int
    buckets: int
    signatures: int
    documents: int
    length: int


SIZES = {"tiny": Config(199, 3, 509, 7, 23, 30), "small": Config(65536, 4, 1 << 20, 64, 2048, 1024)}

MESHES = {
    "tiny": synthetic.meshes("data model spare", (2, 2), (3, 2), (2, 5), (2, 3, 2)),
    "small": synthetic.meshes("data model", (4, 4)),
}


def scramble(x):
    """MurmurHash3's finaliser."""
    x = (x ^ (x >> 16)) * jnp.uint32(0x85EBCA6B)
    x = (x ^ (x >> 13)) * jnp.uint32(0xC2B2AE35)
    return x ^ (x >> 16)


def clusters(similar):
    """For each document, the lowest-numbered one that a chain of similar documents leads to."""

    def spread(carry):
        labels, _ = carry
        lowest = jnp.where(similar, labels, len(labels)).min(axis=1)
        return lowest[lowest], jnp.any(lowest != labels)

    return lax.while_loop(lambda carry: carry[1], spread, (jnp.arange(len(similar)), True))[0]


def step(state, batch):
    words = batch["words"]
    pairs = scramble(words[:, :-1].astype(jnp.uint32) << 16 | words[:, 1:].astype(jnp.uint32))

    def count(row, salt):
        return row.at[scramble(pairs ^ salt) % len(row)].add(1)

    sketch = jax.vmap(count)(state["sketch"], state["sketch_salts"])
    zeros = lax.clz(pairs << REGISTER_BITS).astype(jnp.uint8)
    registers = state["registers"].at[pairs >> (32 - REGISTER_BITS)].max(zeros + 1)
    counts = state["counts"] + jnp.bincount(words.ravel(), length=len(state["counts"]))

    signatures = scramble(pairs[:, :, None] ^ state["signature_salts"]).min(axis=1)
    agreements = jnp.sum(signatures[:, None] == signatures, axis=-1)
    labels = clusters(4 * agreements >= signatures.shape[1])
    distinct_words = 1 + jnp.count_nonzero(jnp.diff(jnp.sort(words, axis=1)), axis=1)

    changed = {"sketch": sketch, "registers": registers, "counts": counts, "top": lax.top_k(counts, TOP_WORDS)[1]}
    metrics = {
        "clusters": jnp.sum(labels == jnp.arange(len(labels))),
        "richest_document": jnp.argmax(distinct_words),
        "median_word": jnp.sum(2 * jnp.cumsum(counts) < counts.sum()),
        "checksum": jnp.bitwise_xor.reduce(lax.population_count(signatures) + signatures, axis=1).sum(),
    }
    return state | changed, metrics


def build(mesh, size="tiny"):
    c = SIZES[size]

    def init(key):
        sketch_key, signature_key = jax.random.split(key)
        return {
            "sketch": jnp.zeros((c.sketch_rows, c.buckets), jnp.int32),
            "sketch_salts": jax.random.bits(sketch_key, (c.sketch_rows,)),
            "signature_salts": jax.random.bits(signature_key, (c.signatures,)),
            "registers": jnp.zeros(1 << REGISTER_BITS, jnp.uint8),
            "counts": jnp.zeros(c.vocab, jnp.int32),
            "top": jnp.zeros(TOP_WORDS, jnp.int32),
        }

    return meshcut.Job(
        mesh=mesh,
        init=init,
        batch=lambda step: {"words": synthetic.zipf_ids(step, (c.documents, c.length), c.vocab)},
        step=step,
        state_rules={r"^sketch$": P("model", "data"), r"^counts$": P(("data", "model"))},
        batch_rules={"": P("data")},
    )
