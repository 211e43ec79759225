"""Runs a step in plain JAX with random rounding errors, to measure how well rounding lets its results be known.

This is Monte Carlo arithmetic. Nudging the inputs cannot show everything that rounding does: a saturated `tanh` is -1
for all nearby inputs, and yet `1 + tanh(x)` has no correct digit. Each value is still computed once, and equal elements
get equal errors, so every exact tie survives. None of Meshcut's code takes part.
"""

import functools
import itertools
from collections.abc import Callable, Sequence
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax
from jax.extend.core import Literal

NOISY_BITS = {"float64": 3, "float32": 3, "bfloat16": 1}
_SUMS = {"conv_general_dilated", "cumsum", "dot_general", "ragged_dot_general", "reduce_sum", "scatter-add"}
_BASIC = {"add", "add_any", "div", "mul", "sub"}
_FUNCTIONS = {"cos", "erf", "erfc", "exp", "integer_pow", "log", "log1p", "logistic", "pow", "rsqrt", "sin", "sqrt"}
_ROUNDED = {*_SUMS, *_BASIC, *_FUNCTIONS, "square", "tanh"}
_INLINED = {"jit": "jaxpr", "checkpoint": "jaxpr", "remat2": "jaxpr", "closed_call": "call_jaxpr"}
_INLINED |= {"custom_jvp_call": "call_jaxpr", "custom_vjp_call": "call_jaxpr"}


def with_random_rounding(function: Callable[..., Any]) -> Callable[..., list[jax.Array]]:
    """Returns a function of a seed and the same arguments, which returns the results' leaves."""

    def noisy(seed: jax.Array, *arguments: Any) -> list[jax.Array]:
        return _Interpreter(seed).run(jax.make_jaxpr(function)(*arguments), *jax.tree.leaves(arguments))

    return noisy


class _Interpreter:
    def __init__(self, seed: jax.Array):
        self.seed = seed

    def run(self, code: Any, *operands: Any) -> list[Any]:
        jaxpr = getattr(code, "jaxpr", code)
        values = dict(zip(jaxpr.constvars, getattr(code, "consts", ()), strict=True))
        values.update(zip(jaxpr.invars, operands, strict=True))

        def read(variables: Sequence[Any]) -> list[Any]:
            return [each.val if isinstance(each, Literal) else values[each] for each in variables]

        for equation in jaxpr.eqns:
            values.update(zip(equation.outvars, self._apply(equation, read(equation.invars)), strict=True))
        return read(jaxpr.outvars)

    def _apply(self, equation: Any, inputs: list[Any]) -> Sequence[Any]:
        primitive, params = equation.primitive, equation.params
        if primitive.name in _INLINED:
            return self.run(params[_INLINED[primitive.name]], *inputs)
        if primitive.name == "scan":
            return self._scan(equation, inputs)
        if primitive.name == "cond":
            return lax.switch(
                inputs[0], [functools.partial(self.run, each) for each in params["branches"]], *inputs[1:]
            )
        result = primitive.bind(*inputs, **params)
        if primitive.name in _ROUNDED and str(result.dtype) in NOISY_BITS:
            return [self._rounded(equation, inputs, result)]
        return result if primitive.multiple_results else [result]

    def _scan(self, equation: Any, inputs: list[Any]) -> list[Any]:
        params = equation.params
        body = getattr(params["jaxpr"], "jaxpr", params["jaxpr"])
        rows = sum(outer.aval.ndim > inner.aval.ndim for outer, inner in zip(equation.invars, body.invars, strict=True))
        carries = sum(
            outer.aval.ndim == inner.aval.ndim for outer, inner in zip(equation.outvars, body.outvars, strict=True)
        )
        consts = len(inputs) - rows - carries

        def trip(carry: list[Any], row: list[Any]) -> tuple[list[Any], list[Any]]:
            results = self.run(params["jaxpr"], *inputs[:consts], *carry, *row)
            return results[:carries], results[carries:]

        initial, stacks = inputs[consts : consts + carries], inputs[consts + carries :]
        return list(itertools.chain(*lax.scan(trip, initial, stacks, params["length"], params["reverse"])))

    def _rounded(self, equation: Any, inputs: list[Any], result: jax.Array) -> jax.Array:
        """Returns a result with other last bits, except where it only passes on one operand's element."""
        name = equation.primitive.name

        def applied_to(function: Callable[[Any], Any]) -> jax.Array:
            mapped = [
                function(each).astype(each.dtype) if jnp.issubdtype(each.dtype, np.floating) else each
                for each in inputs
            ]
            return equation.primitive.bind(*mapped, **equation.params)

        noisy = self._flipped(result, name)
        if name in _SUMS:
            # In another order, a sum errs by last bits of its terms, which may be far larger than the sum itself.
            if result.dtype.itemsize > 2:  # Narrower floats are added up in float32.
                sizes = applied_to(abs)
                noisy += self._flipped(sizes, name) - sizes
            is_exact = (applied_to(lambda each: each != 0) <= 1) | _is_round(result)
        elif name == "tanh" and result.dtype == np.float32:
            # XLA's two approximations differ by up to 6 last bits, and one stops just short of 1.
            return noisy * (1 - (self.seed % 4).astype(np.float32) * np.finfo(np.float32).eps)
        elif name in _BASIC:
            is_exact = (abs(result) == abs(inputs[0])) | (abs(result) == abs(inputs[1]))
        else:
            is_exact = False
        return jnp.where(is_exact, result, noisy)

    def _flipped(self, array: jax.Array, name: str) -> jax.Array:
        """Errors depend on the operation and not on its place, so that `jax.checkpoint` repeats them."""
        if str(array.dtype) not in NOISY_BITS:
            return array
        bits = _bits_of(array)
        salt = (self.seed + np.uint32(sum(name.encode()) << 16)) * np.uint32(0x9E3779B1) | np.uint32(1)
        # In odd runs, sums and functions err the same way for all elements, as a long sum or an approximation can.
        is_biased = (self.seed % 2 == 1) & (name not in _BASIC and array.dtype.itemsize > 2)
        flips = (bits.astype(np.uint32) * salt) >> np.uint32(32 - NOISY_BITS[str(array.dtype)])
        shifted = jnp.where((salt * salt * salt) >> np.uint32(31), bits + 1, bits - 1)
        noisy = jnp.where(is_biased, shifted, bits ^ flips.astype(bits.dtype))
        return jnp.where(_is_round(array), array, lax.bitcast_convert_type(noisy, array.dtype))


def _bits_of(array: jax.Array) -> jax.Array:
    return lax.bitcast_convert_type(array, np.dtype(f"uint{8 * array.dtype.itemsize}"))


def _is_round(array: jax.Array) -> jax.Array:
    """Returns where a number has so few digits that it was hardly rounded, as a count or a mask has."""
    return (_bits_of(array) & 0xFF) == 0 if array.dtype.itemsize > 2 else (array == lax.floor(array)) | (array != array)
