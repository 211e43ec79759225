"""Lends the kernels for matmuls and attention to `meshcut.jit`, for devices that are CPUs of the caller's process."""

from collections.abc import Callable, Mapping
from typing import Any

from jax.extend.mlir import ir

from meshcut import _kernels
from meshcut.backends import mlir
from meshcut.backends.interface import DeviceFunction
from meshcut.backends.native import attention, determinism, kernels
from meshcut.backends.native.hlo import bf16, matmul, ordering
from meshcut.hardware.target import Target

FEWEST_MULTIPLIES = 1 << 24
"""A smaller matmul takes too little time to matter. It is left to XLA, and so keeps the bits of `jax.jit`."""


class InProcessKernels:
    """Implements `LentKernels`."""

    def __init__(self, devices: int) -> None:
        _kernels.allow_workspaces(devices)

    def kernels(self, target: Target) -> Mapping[str, Callable[..., Any]]:
        return attention.KERNELS

    def with_trials(self, lower: Callable[[], Any]) -> tuple[Any, tuple[()]]:
        return lower(), ()

    def rewrite(self, module: ir.Module, function: DeviceFunction) -> int:
        with module.context, ir.Location.unknown():
            matmul.replace_dots(module, FEWEST_MULTIPLIES)
            if kernels.USING_THE_WORKSPACE.isdisjoint(mlir.call_targets(module)):
                return 0
            ordering.chain_calls(module)
            bf16.move_as_integers(module)
        kernels.set_order_of_sums(module, determinism.detect())
        return int(_kernels.WORKSPACE_BYTES)
