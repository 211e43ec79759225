"""Runs a job on one device, by calling `jax.jit` of the user's own functions on their own pytrees.

Nothing here is flattened, retyped or patched, so the reference shares no assumption with Meshcut's compiler.
"""

import logging
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax.extend.core import Jaxpr, jaxprs_in_params
from jax.sharding import Mesh

from meshcut.api.checking.variants import for_one_cpu
from meshcut.job.user_code import user_code

logger = logging.getLogger(__name__)

COMPILER_OPTIONS = {"xla_cpu_experimental_ynn_fusion_type": ""}
"""This turns off XLA's YNNPACK kernels, whose `max` and `min` drop NaNs from large arrays."""


class Reference:
    """One of a job's functions under `jax.jit`.

    Sharding constraints change no value, but JAX may refuse to run them on one device. So the first of these ways
    that works is used:

    1. The function as it is.
    2. Under a mesh with the job's axes and a single device, which a bare `PartitionSpec` needs.
    3. With the constraints taken out of its jaxpr, for those on a mesh of devices that this machine lacks, and with
       its Pallas kernels in interpret mode, the only one that runs on a CPU.
    4. Lowered with 64-bit types on. JAX cannot lower some operations that were traced under a local `enable_x64`.
    """

    def __init__(self, function: Callable[..., Any], name: str, axes: list[str]):
        self._name = name
        one_device = Mesh(np.reshape(jax.devices()[:1], [1] * len(axes)), axes)
        jit = partial(jax.jit, compiler_options=COMPILER_OPTIONS if jax.default_backend() == "cpu" else None)
        self._ways: list[tuple[Any, Callable[[], AbstractContextManager]]] = [
            (jit(function), nullcontext),
            (jit(function), lambda: jax.set_mesh(one_device)),
            (jit(for_one_cpu(function)), nullcontext),
            (_LoweredInSixtyFourBits(jit(for_one_cpu(function))), nullcontext),
        ]

    def __call__(self, *arguments: Any) -> Any:
        return self._attempt(lambda jitted: jax.block_until_ready(jitted(*arguments)))

    def float_dtypes(self, *arguments: Any) -> set[np.dtype]:
        """Returns the floating-point and complex types that the function computes with."""
        return set(_float_dtypes(self._attempt(lambda jitted: jitted.trace(*arguments)).jaxpr.jaxpr))

    def _attempt(self, action: Callable[[Any], Any]) -> Any:
        """Applies `action` to the jitted function in each way until one works, and drops those that failed."""
        errors = []
        with user_code(f"running {self._name} on one device"):
            for index, (jitted, context) in enumerate(self._ways):
                try:
                    with context():
                        result = action(jitted)
                except (RuntimeError, TypeError, ValueError) as error:
                    logger.debug("The reference for %s tries another way, after: %s", self._name, error)
                    errors.append(error)
                else:
                    del self._ways[:index]
                    return result
            raise errors[0]


class _LoweredInSixtyFourBits:
    """A jitted function that is traced under the caller's settings, and lowered with 64-bit types on."""

    def __init__(self, jitted: Any) -> None:
        self.trace = jitted.trace

    def __call__(self, *arguments: Any) -> Any:
        traced = self.trace(*arguments)
        with jax.enable_x64():
            compiled = traced.lower().compile()
        return compiled(*arguments)


def _float_dtypes(jaxpr: Jaxpr) -> Iterator[np.dtype]:
    for equation in jaxpr.eqns:
        for var in equation.outvars:
            if hasattr(var.aval, "dtype") and jax.dtypes.issubdtype(var.aval.dtype, jnp.inexact):
                yield var.aval.dtype
        for inner in jaxprs_in_params(equation.params):
            yield from _float_dtypes(inner)
