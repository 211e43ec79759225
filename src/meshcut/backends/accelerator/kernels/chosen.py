"""Gives each operation the kernel that its plan counts on, and notes a trial for each use of one."""

import importlib
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax.extend.mlir import ir

from meshcut.backends.accelerator import reordering
from meshcut.backends.accelerator.kernels.trials import note_use, with_trials
from meshcut.backends.interface import DeviceFunction
from meshcut.hardware.target import Target
from meshcut.rules.attention import blockwise
from meshcut.rules.attention.choice import Case
from meshcut.rules.attention.operation import Extras, Form, Range

Array = jax.Array

_ATTENTION_MODULES = {"cudnn": "cudnn_attention", "exact": "hopper_attention"}
"""Each is imported only when it is needed, because Pallas takes a second."""
_DOCUMENT = 700
"""The length of the documents in a trial's masks. They begin in the middle of blocks."""


def kernels_for(target: Target) -> dict[str, Callable[..., Any]]:
    """Returns the functions that replace some primitives on the target's GPUs, by the primitives' names.

    "apart" keeps XLA from fusing what makes an array with what reads it.
    """
    kernels: dict[str, Callable[..., Any]] = {"apart": jax.lax.optimization_barrier}
    kernels |= {
        "attention": partial(_attention, target, False),
        "attention_backward": partial(_attention, target, True),
    }
    return kernels | ({"grouped": partial(_grouped, target)} if target.may_use("grouped") else {})


class InProcessGpuKernels:
    """Lends the same kernels, and the same order of them, to `meshcut.jit`."""

    kernels, with_trials = staticmethod(kernels_for), staticmethod(with_trials)

    def rewrite(self, module: ir.Module, function: DeviceFunction) -> int:
        reordering.mark(module, function.target, function.mesh.size)
        reordering.install()
        return 0  # A real GPU's compiler counts cuDNN's workspace itself.


def _grouped(target: Target, x: Array, other: Array, sizes: Array, is_transposed: bool, dtype: str) -> Array:
    from meshcut.backends.accelerator.kernels import grouped

    assert target.accelerator and target.accelerator.gpu
    form = grouped.Form(is_transposed, dtype, target.accelerator.gpu.multiprocessors)
    note_use("grouped", grouped.both_ways, (x, other, sizes), form)
    return grouped.grouped_matmul(x, other, sizes, form)


def _attention(target: Target, is_backward: bool, *operands: Array, form: Form, **params: Any) -> Any:
    extras = operands[7 if is_backward else 3 :]
    name, kernel = Case.of(operands[:3], extras, form).kernel(target), blockwise
    if name != "loop":
        kernel = importlib.import_module(f"{__package__}.{_ATTENTION_MODULES[name]}")
        note_use(name, _attention_both_ways, (*operands[:3], *extras), kernel, form, params.get("out_dtype"))
    return (kernel.backward if is_backward else kernel.forward)(*operands, form=form, **params)


def _attention_both_ways(types: Sequence[Any], kernel: Any, form: Form, out_dtype: Any) -> list[Sequence[Array]]:
    """Returns the kernel's results and the loop's on random operands. With an `out_dtype` they are the gradients."""
    shapes = [*(each.shape for each in types[:3]), (*types[0].shape[:-1], types[2].shape[-1])]
    q, k, v, dout = (jax.random.normal(jax.random.key(seed), each, types[0].dtype) for seed, each in enumerate(shapes))
    q *= 1 / (form.scale * k.shape[-1] ** 0.5)
    extras = _sample_extras(form, q.shape, k.shape[-3], types[3:])

    def results(by: Any) -> Any:
        made = by.forward(q, k, v, *extras, form=form)
        return by.backward(q, k, v, *made, dout, *extras, form=form, out_dtype=out_dtype) if out_dtype else made[:1]

    return [results(kernel), results(blockwise)]


def _sample_extras(form: Form, shape: Sequence[int], keys: int, types: Sequence[Any] = ()) -> list[Array]:
    """Returns the form's own band or else a causal mask, and packed documents for any further range.

    A bias and an array for a mask are random, and have the `types` with which the extras begin.
    """
    queries, ones = shape[-4], (1,) * (len(shape) - 2)
    row, position = jnp.arange(queries, dtype=np.int32).reshape(*ones, -1, 1), jnp.arange(keys, dtype=np.int32)
    lowest, highest = form.band or (-queries, max(keys - queries, 0))
    position, start = position.reshape(*ones, 1, -1), (row + highest).clip(0, keys - 1) // _DOCUMENT * _DOCUMENT
    documents = Range(start, start + _DOCUMENT - 1, position)
    ranges = [Range(row + lowest, row + highest, position), *[documents] * form.ranges][: form.ranges]
    noise = (jax.random.normal(jax.random.key(9), each.shape) for each in types)
    bias = next(noise).astype(types[0].dtype) if form.has_bias else None
    mask = next(noise) > -1 if form.has_mask else None
    return Extras(bias, mask, ranges, jnp.ones((*ones, 1, 1), np.float32) if form.has_sink else None).flat()
