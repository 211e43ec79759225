"""Twenty large jobs, written plainly: no checkpoint, no fused kernel, and only the batch is annotated.

    meshcut plan benchmarks/large/jobs.py --set name=dense-72b --mesh data=64,model=8 --target h100

`JOBS` has each one's mesh and cap. Any field of `Config` can be changed too, as in `--set layers=4`.
"""

import math
import sys
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import jax
import jax.numpy as jnp
import numpy as np
import optax
from jax.sharding import PartitionSpec as P

import meshcut

sys.path.append(str(Path(__file__).resolve().parents[2] / "examples"))
import float8

HEAD = 128
GB = 10**9


@dataclass(frozen=True)
class Config:
    layers: int
    width: int
    heads: int
    kv_heads: int
    hidden: int
    vocab: int
    experts: int = 0
    choices: int = 0
    """The number of experts that each token goes to."""
    capacity_percent: int = 0
    """What an expert takes of each sequence, as a share of an even load. With 0, no token is dropped."""
    lora_rank: int = 0
    """If it is not 0, the weights are frozen in bfloat16, and only adapters of this rank are trained."""
    float8: str = ""
    """If it is set, the layers' projections run in 8 bits, with this scaling of examples/float8.py."""
    batch: int = 1024
    length: int = 8192


@dataclass(frozen=True)
class Case:
    config: Config
    devices: int
    memory_gb: int
    is_held_out: bool
    """Whether the search was tuned without looking at this job."""

    @property
    def mesh(self) -> dict[str, int]:
        return {"data": self.devices // 8, "model": 8}


DENSE_8B = Config(32, 4096, 32, 8, 14336, 128256)
DENSE_14B = Config(40, 5120, 40, 8, 17408, 151936)
DENSE_27B = Config(46, 4608, 32, 16, 36864, 256128)
DENSE_32B = Config(64, 5120, 64, 8, 25600, 151936)
DENSE_70B = Config(80, 8192, 64, 8, 28672, 128256)
DENSE_72B = Config(80, 8192, 64, 64, 24576, 131072)
DENSE_123B = Config(88, 12288, 96, 8, 28672, 32768)
MIXTURE_30B = Config(48, 2048, 32, 4, 768, 151936, experts=128, choices=8)
MIXTURE_47B = Config(32, 4096, 32, 8, 14336, 32000, experts=8, choices=2)
MIXTURE_141B = Config(56, 6144, 48, 8, 16384, 32768, experts=8, choices=2)
MIXTURE_235B = Config(94, 4096, 64, 4, 1536, 151936, experts=128, choices=8)

JOBS = {
    "dense-8b": Case(replace(DENSE_8B, batch=256), 64, 32, False),
    "dense-14b": Case(replace(DENSE_14B, batch=128, length=4096), 16, 80, True),
    "dense-27b": Case(replace(DENSE_27B, batch=512), 256, 32, True),
    "dense-72b": Case(DENSE_72B, 512, 80, False),
    "dense-70b": Case(replace(DENSE_70B, batch=2048), 512, 80, True),
    "dense-70b-wide": Case(replace(DENSE_70B, batch=4096), 4096, 80, False),
    "dense-123b": Case(replace(DENSE_123B, batch=2048, length=4096), 1024, 32, True),
    "long-8b": Case(replace(DENSE_8B, batch=32, length=131072), 256, 80, False),
    "long-32b": Case(replace(DENSE_32B, batch=128, length=32768), 512, 32, False),
    "long-70b": Case(replace(DENSE_70B, batch=128, length=65536), 1024, 80, True),
    "dropping-47b": Case(replace(MIXTURE_47B, capacity_percent=125, length=4096), 256, 32, False),
    "dropping-30b": Case(replace(MIXTURE_30B, capacity_percent=125, batch=512, length=4096), 128, 80, True),
    "dropping-141b": Case(replace(MIXTURE_141B, capacity_percent=125, batch=4096, length=4096), 2048, 80, False),
    "dropless-30b": Case(replace(MIXTURE_30B, batch=256, length=4096), 64, 80, False),
    "dropless-47b": Case(replace(MIXTURE_47B, batch=512, length=4096), 256, 32, True),
    "dropless-141b": Case(replace(MIXTURE_141B, length=4096), 512, 80, True),
    "dropless-235b": Case(replace(MIXTURE_235B, batch=4096, length=4096), 1024, 80, False),
    "lora-8b": Case(replace(DENSE_8B, lora_rank=16, batch=64), 16, 32, True),
    "lora-70b": Case(replace(DENSE_70B, lora_rank=16, batch=64, length=4096), 16, 80, False),
    "lora-123b": Case(replace(DENSE_123B, lora_rank=64, batch=128), 64, 32, True),
}


def matrix_shapes(c: Config) -> dict[str, tuple[int, ...]]:
    """Returns the shapes of one layer's matrices."""
    queries, keys, experts = c.heads * HEAD, c.kv_heads * HEAD, (c.experts,) if c.experts else ()
    shapes = {"q": (c.width, queries), "k": (c.width, keys), "v": (c.width, keys), "o": (queries, c.width)}
    shapes |= dict.fromkeys(("gate", "up"), (*experts, c.width, c.hidden)) | {"down": (*experts, c.hidden, c.width)}
    return shapes | ({"router": (c.width, c.experts)} if c.experts else {})


def model_flops(c: Config) -> float:
    """Returns the arithmetic that a step needs: causal attention, and only the experts that a token chooses."""
    layer = sum(math.prod(shape[-2:]) * (c.choices if len(shape) == 3 else 1) for shape in matrix_shapes(c).values())
    passes = 2 if c.lora_rank else 3  # A frozen weight has no gradient.
    attention = 6 * c.layers * c.heads * HEAD * c.length
    return c.batch * c.length * (2 * passes * (c.layers * layer + c.width * c.vocab) + attention)


def init_weights(key, c: Config):
    keys = iter(jax.random.split(key, 16))

    def normal(*shape):
        return jax.random.normal(next(keys), shape) * shape[-2] ** -0.5

    layers = {name: normal(c.layers, *shape) for name, shape in matrix_shapes(c).items()}
    layers |= {name: jnp.ones((c.layers, c.width)) for name in ("attention_norm", "mlp_norm")}
    ends = {"embed": normal(c.vocab, c.width), "norm": jnp.ones(c.width), "unembed": normal(c.width, c.vocab)}
    return {"layers": layers, **ends}


def init_adapters(key, c: Config):
    def adapter(key, rows, columns):
        down = jax.random.normal(key, (c.layers, rows, c.lora_rank)) * rows**-0.5
        return down, jnp.zeros((c.layers, c.lora_rank, columns))

    shapes = matrix_shapes(c)
    return {name: adapter(jax.random.fold_in(key, n), *shapes[name]) for n, name in enumerate(shapes)}


def narrow(tree):
    return jax.tree.map(lambda array: array.astype(jnp.bfloat16), tree)


def rms_norm(x, scale):
    mean_square = jnp.mean(jnp.square(x.astype(jnp.float32)), -1, keepdims=True)
    return (x * jax.lax.rsqrt(mean_square + 1e-6)).astype(x.dtype) * scale


def rotate(x):
    half = HEAD // 2
    angle = jnp.arange(x.shape[1])[:, None, None] * 500000.0 ** (-jnp.arange(half) / half)
    cos, sin = jnp.cos(angle).astype(x.dtype), jnp.sin(angle).astype(x.dtype)
    low, high = x[..., :half], x[..., half:]
    return jnp.concatenate([low * cos - high * sin, high * cos + low * sin], -1)


def attention(x, linear, c: Config):
    q, k, v = (linear(x, name).reshape(*x.shape[:2], -1, HEAD) for name in "qkv")
    k, v = (jnp.repeat(each, c.heads // c.kv_heads, axis=2) for each in (rotate(k), v))
    scores = jnp.einsum("bshk,bthk->bhst", rotate(q), k) * HEAD**-0.5
    causal = jnp.tril(jnp.ones(scores.shape[-2:], bool))
    weights = jax.nn.softmax(jnp.where(causal, scores.astype(jnp.float32), -1e30)).astype(x.dtype)
    return linear(jnp.einsum("bhst,bthk->bshk", weights, v).reshape(*x.shape[:2], -1), "o")


def route(x, router, c: Config):
    """Returns the weight and the number of each token's experts."""
    logits, chosen = jax.lax.top_k((x @ router).astype(jnp.float32), c.choices)
    return jax.nn.softmax(logits).astype(x.dtype), chosen


def dropping_experts(x, w, c: Config):
    """As in GShard, each expert has a fixed number of slots for each sequence."""
    gates, chosen = route(x, w["router"], c)
    capacity = math.ceil(c.capacity_percent / 100 * c.choices * c.length / c.experts)
    wanted = jax.nn.one_hot(chosen, c.experts, dtype=jnp.int32)
    queue = jnp.cumsum(wanted.reshape(len(x), -1, c.experts), axis=1).reshape(wanted.shape)
    slots = jax.nn.one_hot((queue * wanted).sum(-1) - 1, capacity, dtype=x.dtype)
    combine = jnp.einsum("bske,bskc->bsec", gates[..., None] * wanted.astype(x.dtype), slots)
    inputs = jnp.einsum("bsec,bsd->ebcd", (combine > 0).astype(x.dtype), x)
    gate, up = (jnp.einsum("ebcd,edf->ebcf", inputs, w[name]) for name in ("gate", "up"))
    return jnp.einsum("bsec,ebcd->bsd", combine, jnp.einsum("ebcf,efd->ebcd", jax.nn.silu(gate) * up, w["down"]))


def dropless_experts(x, w, c: Config):
    """As in MegaBlocks, the tokens are sorted by expert, and multiplied in groups of any size."""
    tokens = x.reshape(-1, c.width)
    gates, chosen = route(tokens, w["router"], c)
    order, sizes = jnp.argsort(chosen.ravel()), jnp.bincount(chosen.ravel(), length=c.experts)
    inputs = tokens[order // c.choices]
    gate, up = (jax.lax.ragged_dot(inputs, w[name], sizes) for name in ("gate", "up"))
    results = jax.lax.ragged_dot(jax.nn.silu(gate) * up, w["down"], sizes)[jnp.argsort(order)]
    return jnp.einsum("tk,tkd->td", gates, results.reshape(-1, c.choices, c.width)).reshape(x.shape)


def block(c: Config, x, layer):
    w, adapters = narrow(layer)

    def linear(x, name):
        if c.float8:
            return float8.matmul(x, w[name], c.float8)
        return x @ w[name] + x @ adapters[name][0] @ adapters[name][1] if adapters else x @ w[name]

    x += attention(rms_norm(x, w["attention_norm"]), linear, c)
    h = rms_norm(x, w["mlp_norm"])
    if c.experts:
        return x + (dropping_experts if c.capacity_percent else dropless_experts)(h, w, c), None
    return x + linear(jax.nn.silu(linear(h, "gate")) * linear(h, "up"), "down"), None


def loss(weights, adapters, batch, c: Config):
    x = narrow(weights["embed"])[batch["inputs"]]
    x, _ = jax.lax.scan(partial(block, c), x, (weights["layers"], adapters))
    logits = rms_norm(x, narrow(weights["norm"])) @ narrow(weights["unembed"])
    return optax.softmax_cross_entropy_with_integer_labels(logits.astype(jnp.float32), batch["targets"]).mean()


def build(mesh, name="dense-8b", **changes):
    c = replace(
        JOBS[name].config, **{field: each if field == "float8" else int(each) for field, each in changes.items()}
    )
    optimizer = optax.chain(optax.clip_by_global_norm(1.0), optax.adamw(3e-4, eps=1e-6))

    def init(key):
        weights = init_weights(key, c)
        params, frozen = (init_adapters(key, c), narrow(weights)) if c.lora_rank else (weights, {})
        return {"params": params, "frozen": frozen, "opt": optimizer.init(params)}

    def batch(step):
        tokens = np.random.default_rng(step).integers(0, c.vocab, (c.batch, c.length + 1), np.int32)
        return {"inputs": tokens[:, :-1], "targets": tokens[:, 1:]}

    def step(state, batch):
        def loss_of(params):
            return loss(state["frozen"], params, batch, c) if c.lora_rank else loss(params, {}, batch, c)

        value, grads = jax.value_and_grad(loss_of)(state["params"])
        updates, opt = optimizer.update(grads, state["opt"], state["params"])
        return state | {"params": optax.apply_updates(state["params"], updates), "opt": opt}, {"loss": value}

    return meshcut.Job(
        mesh=mesh,
        init=init,
        batch=batch,
        step=step,
        batch_rules={"": P("data")},
        memory_per_device=JOBS[name].memory_gb * GB,
    )
