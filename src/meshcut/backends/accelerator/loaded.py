"""A bundle's functions on one accelerator. The bundle has the certified StableHLO, which each worker compiles."""

from collections.abc import Sequence
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax.interpreters import mlir

from meshcut.backends import lowering
from meshcut.backends.accelerator.compiler import compile_options, parse_module
from meshcut.backends.executable import Bundle
from meshcut.backends.host.client import LocalDevice
from meshcut.backends.interface import BlockIndex, Writer
from meshcut.backends.xla_options import XlaOptions


class AcceleratorFunctions:
    """Compiles and calls a bundle's functions. Blocks stay on the device, and reach the host only through `view`."""

    def __init__(self, bundle: Bundle, device: LocalDevice, platform_name: str) -> None:
        self._device, self._platform_name = device, platform_name
        ranks = sorted(device.pjrt.devices(), key=lambda each: each.process_index)
        self._executables = {
            name: self._compile(each.code.decode(), ranks, each.xla_options) for name, each in bundle.functions.items()
        }
        self._counter_options = next(iter(bundle.functions.values())).xla_options
        self._nan_counter: tuple[Sequence[BlockIndex], Any] | None = None

    def call(self, name: str, blocks: Sequence[jax.Array]) -> list[jax.Array]:
        """Runs a function to its end. Results beyond its declared outputs come last."""
        return self._device.execute(self._executables[name], list(blocks))

    def put(self, array: np.ndarray) -> jax.Array:
        """Copies an array to the device."""
        return self._device.put(array)

    def fill(self, shape: tuple[int, ...], dtype: np.dtype, write: Writer) -> jax.Array:
        """Makes a block from elements that `write` sets in the host's memory."""
        write(array := np.empty(shape, dtype))
        return self.put(array)

    def view(self, block: jax.Array) -> np.ndarray:
        """Copies a block to the host."""
        return self._device.read(block)

    def count_nans(self, blocks: Sequence[jax.Array], indices: Sequence[BlockIndex]) -> list[int]:
        """Counts on the device, in one call, so that only the counts cross to the host."""
        if self._nan_counter is None or self._nan_counter[0] != indices:
            self._nan_counter = indices, self._compile_nan_counter(blocks, indices)
        (counts,) = self._device.execute(self._nan_counter[1], list(blocks))
        return self.view(counts).tolist()

    def _compile_nan_counter(self, blocks: Sequence[jax.Array], indices: Sequence[BlockIndex]) -> Any:
        def count(*arrays: jax.Array) -> jax.Array:
            return jnp.stack([jnp.isnan(array[index]).sum() for array, index in zip(arrays, indices, strict=True)])

        with jax.enable_x64(True):  # A block may have over 2**31 elements.
            shapes = [jax.ShapeDtypeStruct(block.shape, block.dtype) for block in blocks]
            traced = jax.jit(count, keep_unused=True).trace(*shapes)
            module = lowering.to_stablehlo(traced, self._platform_name)
        return self._compile(str(module), self._device.pjrt.local_devices(), self._counter_options)

    def _compile(self, text: str, devices: Sequence[Any], options: XlaOptions) -> Any:
        with mlir.make_ir_context():
            module = parse_module(text)
            return self._device.pjrt.compile_and_load(module, *compile_options(devices, options))
