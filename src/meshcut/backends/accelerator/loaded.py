"""A bundle's functions on one accelerator. The bundle has their certified StableHLO, and no machine code."""

import itertools
import logging
from collections.abc import Collection, Sequence
from functools import partial

import jax
import numpy as np

from meshcut.backends.accelerator import nans, self_test
from meshcut.backends.accelerator.compiler import device_bytes, prepare_for
from meshcut.backends.accelerator.kernels.trials import fault_in
from meshcut.backends.accelerator.machine_code import Member, Module, load_modules
from meshcut.backends.executable import Bundle
from meshcut.backends.host.client import CpuClient, LocalDevice
from meshcut.backends.interface import BlockIndex, Writer
from meshcut.backends.xla_options import PINNED
from meshcut.errors import BadInput
from meshcut.support.units import describe_bytes

logger = logging.getLogger(__name__)

_NAN_COUNTER = "count NaNs"
_SELF_TEST = "self-test"


class AcceleratorFunctions:
    """Loads and calls a bundle's functions. Blocks stay on the device, and reach the host only through `view`."""

    def __init__(self, bundle: Bundle, device: LocalDevice, platform_name: str, member: Member | None = None) -> None:
        self._device, self._member, self._loads = device, member, itertools.count(1)
        self._consumed: dict[str, int] = {}
        modules = self._modules_of(bundle)
        if "init" in modules and (shapes := nans.counted_blocks(bundle.state)):
            text, own = partial(nans.counter_module, shapes, platform_name), device.pjrt.local_devices()
            modules[_NAN_COUNTER] = Module(repr(shapes).encode(), text, own, modules["init"].options)
        if {"init", "step"} <= modules.keys():
            is_full = self_test.is_full_size(bundle, platform_name)
            test, own = partial(self_test.self_test_module, platform_name, is_full), device.pjrt.local_devices()
            modules[_SELF_TEST] = Module(f"{_SELF_TEST} {is_full}".encode(), test, own, modules["step"].options)
        trials = {f"trial {number}": each for number, each in enumerate(bundle.trials)}
        for name, trial in trials.items():
            modules[name] = Module(trial.code, trial.code.decode, device.pjrt.local_devices(), PINNED)
        self._executables = load_modules(modules, device.pjrt, member)
        for name, trial in trials.items():
            if fault := fault_in(trial, self._executables.pop(name), device):
                raise BadInput(
                    f"{fault}\nRun the command on a machine with such a GPU, where it plans without that kernel."
                )
        if platform_name == "cuda":
            _report_excess(bundle, max(device_bytes(self._executables[name]) for name in bundle.functions))

    def add(self, bundle: Bundle) -> None:
        """Loads a bundle's functions beside the others. All ranks must call this together."""
        if isinstance(self._device, CpuClient):
            self._device.load_libraries(bundle)
        self._executables |= load_modules(self._modules_of(bundle), self._device.pjrt, self._member, next(self._loads))

    def drop(self, names: Collection[str]) -> None:
        """Unloads some functions."""
        self._executables = {name: each for name, each in self._executables.items() if name not in names}

    def _modules_of(self, bundle: Bundle) -> dict[str, Module]:
        ranks = sorted(self._device.pjrt.devices(), key=lambda each: each.process_index)
        for name, each in bundle.functions.items():
            prepare_for(each.code)
            self._consumed[name] = each.donated
        return {name: Module(x.code, x.code.decode, ranks, x.xla_options) for name, x in bundle.functions.items()}

    def call(self, name: str, blocks: Sequence[jax.Array]) -> list[jax.Array]:
        """Runs a function to its end. Results beyond its declared outputs come last."""
        results = self._device.execute(self._executables[name], list(blocks))
        for block in blocks[: self._consumed.get(name, 0)]:  # The module may have given up their donation.
            block.delete()
        return results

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
        (counts,) = self.call(_NAN_COUNTER, [self.put(nans.bounds_of(blocks, indices)), *blocks])
        return self.view(counts).tolist()

    def self_test(self) -> int:
        """Runs the self-test on the device, and returns its answer."""
        (answer,) = self.call(_SELF_TEST, [self.put(self_test.SEED)])
        return int(self.view(answer))


def _report_excess(bundle: Bundle, needed_bytes: int) -> None:
    """Says if a real GPU's compiler needs more than was certified. The pool still holds the worker to the cap."""
    if needed_bytes > bundle.peak_bytes:
        logger.warning(
            "Compiled for this GPU, the job needs %s, and it was certified at %s. It may run out of memory. "
            "If the job calls cuDNN's attention itself, install cuDNN 9.25 or later. Otherwise please report this.",
            *map(describe_bytes, (needed_bytes, bundle.peak_bytes)),
        )
