"""Plain JAX on one device, around two faults of its own.

On CPUs, XLA's convolution can give wrong answers when padding is negative at the low end. Here such an input is padded
and cropped first, by `lax.pad`. `tests/fuzz/test_reference.py` checks this against NumPy. XLA also merges nested
dynamic slices wrongly, so they are kept apart.
"""

from collections.abc import Callable, Sequence
from typing import Any

import jax
import numpy as np
from jax import lax
from jax._src.interpreters import mlir
from jax._src.lax.convolution import _conv_general_dilated_lower

from meshcut.backends.lowering import keep_slices_apart


def call_on_one_device(function: Callable[..., Any], arguments: Sequence[Any], compiler_options: dict) -> Any:
    parameters = mlir.LoweringParameters(override_lowering_rules=((lax.conv_general_dilated_p, _lower_convolution),))
    lowered = jax.jit(function).trace(*arguments).lower(_private_parameters=parameters)
    keep_slices_apart(lowered.compiler_ir("stablehlo"))
    return lowered.compile(compiler_options)(*arguments)


def _lower_convolution(context: Any, *operands: Any, **params: Any) -> Any:
    if all(low >= 0 for low, _ in params["padding"]):
        return _conv_general_dilated_lower(context, *operands, expand_complex_convolutions=True, **params)

    def padded_first(x: jax.Array, filters: jax.Array) -> jax.Array:
        dims, config = params["dimension_numbers"].lhs_spec[2:], [(0, 0, 0)] * x.ndim
        for dim, (low, high), dilation in zip(dims, params["padding"], params["lhs_dilation"], strict=True):
            config[dim] = (low, high, dilation - 1)
        plain = params | {"padding": ((0, 0),) * len(dims), "lhs_dilation": (1,) * len(dims)}
        # The barrier keeps XLA from folding the padding back in.
        padded = lax.optimization_barrier(lax.pad(x, np.zeros((), x.dtype), config))
        return lax.conv_general_dilated_p.bind(padded, filters, **plain)

    return mlir.lower_fun(padded_first, multiple_results=False)(context, *operands)
