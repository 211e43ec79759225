"""Times Meshcut's attention kernels on one GPU, and compares each with the loop and with itself.

Each argument is a kernel and then settings, such as "exact length=4096 features=192 values=128". The others are tokens,
heads, group, window, ranges, and any field of `Form`. A second range is one of documents of 700 tokens.
Flops are those of the visible scores. The backward pass counts as 2.5 times the forward, however many matmuls it runs.
"""

import ast
import os
import sys

os.environ.setdefault("XLA_PYTHON_CLIENT_PREALLOCATE", "false")
import common

common.prepare()
import jax
import jax.numpy as jnp
import numpy as np

from meshcut.backends.accelerator.kernels import chosen, cudnn_attention, hopper_attention, trials
from meshcut.backends.xla_options import PINNED
from meshcut.rules.attention import blockwise, plain
from meshcut.rules.attention.operation import Band, Form

KERNELS = {"exact": hopper_attention, "cudnn": cudnn_attention, "loop": blockwise}


def prepared(kernel, tokens=32768, length=8192, heads=16, group=1, features=128, values=None, window=None, **fields):
    band = Band(1 - (window or length), 0) if fields.get("ranges", 1) else None
    form = Form(features**-0.5, ranges=1, fill=-1e4, rounds_weights=True, band=band, may_have_empty_rows=False)
    form, of_keys = form._replace(**fields), (tokens // length, length, heads // group)
    shapes = [(*of_keys, *rest) for rest in [(group, features), (features,), (values or features,)]]
    shapes.append((*of_keys, group, values or features))
    tables = [((1, heads // group, group, 1, length), np.float32)] * form.has_bias
    tables += [((1, 1, 1, length, length), bool)] * form.has_mask
    extras = chosen._sample_extras(form, shapes[0], length, [jax.ShapeDtypeStruct(*each) for each in tables])

    def forward(by, q, k, v, _, *extras):
        return by.forward(q, k, v, *extras, form=form)

    def both(by, q, k, v, dout, *extras):
        made = forward(by, q, k, v, dout, *extras)
        return [made[0], *by.backward(q, k, v, *made, dout, *extras, form=form, out_dtype=q.dtype)]

    types = [jax.ShapeDtypeStruct(shape, jnp.bfloat16) for shape in shapes]
    runs = [(forward, kernel), (both, kernel), (both, blockwise)]
    programs = [jax.jit(run, static_argnums=0).lower(by, *types, *extras).compile(PINNED) for run, by in runs]
    share = float(plain.allowed(extras, form).mean()) if form.ranges else 1
    return shapes, extras, 2 * tokens * heads * length * share * (features + (values or features)), programs


def row(text, shapes, extras, flops, programs):
    arrays = [jax.random.normal(jax.random.key(seed), shape, jnp.bfloat16) for seed, shape in enumerate(shapes)]
    calls = [lambda each=each: each(*arrays, *extras) for each in programs]
    first, again, wanted = calls[1](), calls[1](), calls[2]()
    errors = np.array(list(map(trials._errors, first, wanted)))
    is_same = all(map(jnp.array_equal, first, again))
    one, two = (common.milliseconds(call, jax.block_until_ready, 3, 5) for call in calls[:2])
    top = common.jax_kernels(calls[1], 5)["top"]
    return [
        text,
        f"{one:.2f} + {two - one:.2f} ms",
        f"{flops / one / 1e9:.0f}, {2.5 * flops / (two - one) / 1e9:.0f}, {3.5 * flops / two / 1e9:.0f} TFLOP/s",
        f"{programs[1].memory_analysis().temp_size_in_bytes / 1e9:.2f} GB",
        " ".join(f"{100 * each:.2g}" for each in errors[:, 0]) + f"%, row {errors[:, 1].max():.1%}",
        "same bits" if is_same else "OTHER BITS",
        ", ".join(f"{name.removeprefix('meshcut_attention_')[:12]} {ms:.2f}" for name, (ms, _) in top.items()),
    ]


ready = []
for text in sys.argv[1:]:
    name, *words = text.split()
    try:
        settings = {key: ast.literal_eval(value) for key, value in (word.split("=") for word in words)}
        ready.append((text, *prepared(KERNELS[name], **settings)))
    except Exception as error:
        print(f"| {text} | {error!r:.400}", flush=True)
with common.alone():
    for case in ready:
        print("|", " | ".join(row(*case)), flush=True)
    os._exit(0)
