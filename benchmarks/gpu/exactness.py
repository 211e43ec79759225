"""Prints the relative error, in the 2-norm and against float64, of each attention's result and gradients in bfloat16.

usage: exactness.py [--interpret] [--features] [--length N] [--head N] CANDIDATE...
A candidate is plain, upcast, plain32, cudnn, loop, centred, doctored, or MODULE:MEAN[:centres], such as hopper_attention:remainder:centres.
After "centred:", any of them is given the keys less their mean.
With --features the heads are ordinary, and the masks, the grouping, the cap and the sinks vary.
"""

import argparse
import functools
import importlib
import os
import zlib

os.environ.setdefault("XLA_PYTHON_CLIENT_PREALLOCATE", "false")
import common
import jax
import jax.numpy as jnp
import numpy as np

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("candidates", nargs="+")
parser.add_argument("--interpret", action="store_true")
parser.add_argument("--features", action="store_true")
parser.add_argument("--length", type=int, default=4096)
parser.add_argument("--head", type=int, default=128)
parser.add_argument("--heads", type=int, default=2)
parser.add_argument("--heads-from", help="a file of real_heads.py's. The errors of all its heads are then summed up")
args = parser.parse_args()
layers = np.load(args.heads_from)["layers"] if args.heads_from else None
S, H, D = (args.length, args.heads, args.head) if layers is None else layers.shape[-3:]
if args.interpret:
    from jax._src.pallas.mosaic_gpu import core
    from jax.experimental.pallas import mosaic_gpu

    os.environ["INTERPRET"] = "1"

    def wgmma(acc, a, b):
        a = a[...] if hasattr(a, "ref") else a
        acc[...] += jnp.dot(a, b[...], preferred_element_type=jnp.float32)

    # The interpreter can neither store to an accumulator nor multiply from registers. These stand in, and are synchronous.
    del core.WGMMAAbstractAccumulatorRef._setitem, core.WGMMAAbstractAccumulatorRef._getitem
    mosaic_gpu.wgmma, mosaic_gpu.wgmma_accumulator_load = wgmma, lambda acc, wait_n: acc[...]
    mosaic_gpu.kernel = functools.partial(mosaic_gpu.kernel, interpret=mosaic_gpu.InterpretGPUParams())


def cases():
    if layers is not None:
        yield from ((f"layer {number}", arrays, {}) for number, arrays in enumerate(layers))
        return
    rng, position = np.random.default_rng(0), np.arange(S)
    q, k, v, dout = rng.standard_normal((4, 1, S, H, D))
    direction = rng.standard_normal((H, D))
    if args.features:
        starts = np.sort(np.r_[0, rng.integers(1, S, 5)])
        documents = dict(low=starts[np.searchsorted(starts, position, "right") - 1], high=position + 1)
        window, sinks = dict(low=(position - S // 3).clip(0), high=position + 1), rng.standard_normal(H) + 3
        yield "no mask", (q, k, v, dout), dict(low=0 * position, high=0 * position + S)
        yield "window", (q, k, v, dout), window
        yield "documents", (q, k, v, dout), documents
        yield "all of them", (3 * q, k[:, :, :1], v[:, :, :1], dout), documents | dict(cap=8.0, sinks=sinks)
        return
    yield "ordinary", (q, k, v, dout), {}
    yield "sharp", (8 * q, k, v, dout), {}
    for name, lead in [("first key 99%", 5), ("first key 99.99%", 10), ("first key 1-1e-7", 17)]:
        unit = direction / np.linalg.norm(direction, axis=-1, keepdims=True)
        across = lambda x: x - (x * unit).sum(-1, keepdims=True) * unit
        keys = across(k)
        keys[:, 0] = unit * (lead + np.log(S / 2)) * D**0.5 / 8
        yield name, (across(q) + 8 * unit, keys, v, dout), {}
    yield "own key", (1.5 * k, k, v, dout), {}
    yield "keys +16", (q, k + 16 * direction, v, dout), {}
    yield "values +16", (q, k, v + 16 * direction, dout), {}
    yield "both +16", (q, k + 16 * direction, v + 16 * direction, dout), {}


def plain(q, k, v, sinks, low=None, high=None, cap=None, wide=None, upcast=None):
    """The textbook's code. With `wide`, the scores and their softmax are float32. With `upcast`, only the softmax is, as in Transformers."""
    k, v, key = *(jnp.repeat(x, H // x.shape[2], 2) for x in (k, v)), jnp.arange(S)
    scores = jnp.einsum("bshd,bthd->bhst", q, k, preferred_element_type=wide) * D**-0.5
    scores = cap * jnp.tanh(scores / cap) if cap else scores
    scores = jnp.where(
        key <= key[:, None] if low is None else (low[:, None] <= key) & (key < high[:, None]), scores, -jnp.inf
    )
    if sinks is not None:
        scores = jnp.concatenate(
            [scores, jnp.broadcast_to(sinks[:, None, None].astype(scores.dtype), (1, H, S, 1))], -1
        )
    return jnp.einsum(
        "bhst,bthd->bshd", jax.nn.softmax(scores.astype(upcast or scores.dtype))[..., :S].astype(v.dtype), v
    )


def candidate(name):
    if name in (kinds := {"plain": {}, "plain32": {"wide": jnp.float32}, "upcast": {"upcast": jnp.float32}}):
        return functools.partial(plain, **kinds[name])
    if name.startswith("centred:"):
        inner = candidate(name.removeprefix("centred:"))
        return lambda q, k, *rest: inner(
            q, (k - jax.lax.stop_gradient(k.mean(1, keepdims=True, dtype=jnp.float32))).astype(k.dtype), *rest
        )
    if ":" not in name:
        return lambda q, k, v, sinks: getattr(importlib.import_module("other_attention"), name)(q, k, v)
    module = importlib.import_module(name.split(":")[0])
    tuning = module.Tuning(mean=name.split(":")[1], centres=name.endswith(":centres"))
    return lambda q, k, v, sinks, **more: module.attention(q, k, v, sinks=sinks, tuning=tuning, **more)


compiled = {}


def results(name, function, arrays, sinks, more):
    def run(q, k, v, dout, sinks):
        out, pull = jax.vjp(lambda *each: function(*each, **more), q, k, v, sinks)
        return [each for each in (out, *pull(dout)) if each is not None]

    if more or name not in compiled:
        exact = {"xla_allow_excess_precision": False}
        compiled[name] = jax.jit(
            run, compiler_options=exact | ({} if args.interpret else {"xla_gpu_autotune_level": 0})
        )
    return [np.asarray(each, np.float64) for each in compiled[name](*arrays, sinks)]


common.prepare()
by_head = {name: [] for name in args.candidates}
for title, arrays, more in cases():
    arrays, sinks = [jnp.asarray(each, jnp.bfloat16) for each in arrays], more.pop("sinks", None)
    sinks = None if sinks is None else jnp.asarray(sinks, jnp.bfloat16).astype(jnp.float32)
    with jax.enable_x64():
        wanted = results("float64", plain, [each.astype(jnp.float64) for each in arrays], sinks, more)
    print(f"{title}: errors in % of out, dq, dk, dv. The size of dq is {wanted[1].std():.1e}", flush=True)
    for name in args.candidates:
        try:
            got = results(name, candidate(name), arrays, sinks, more)
        except Exception as error:
            print(f"  {name:30} {error!r:.300}", flush=True)
            continue
        size = lambda x: np.sqrt(np.square(x).sum((0, 1, 3)))
        by_head[name].append([100 * size(a - b) / size(b) for a, b in zip(got[1:3], wanted[1:3])])
        errors = "".join(f"{100 * np.linalg.norm(a - b) / np.linalg.norm(b):10.3g}" for a, b in zip(got, wanted))
        print(f"  {name:30}{errors}   crc {zlib.crc32(b''.join(each.tobytes() for each in got)):08x}", flush=True)
for name, errors in by_head.items() if layers is not None else ():
    dq, dk = (" ".join(f"{x:.3g}" for x in np.percentile(each, [50, 99, 100])) for each in np.concatenate(errors, -1))
    print(
        f"| {name} | median, 99th percentile and worst head: dq {dq} | dk {dk} | {(np.max(errors, 1) > 5).sum()} heads over 5%"
    )
