"""Runs the XLA backend's executables in a worker."""

from collections.abc import Callable, Collection, Sequence
from typing import Any, Protocol

import numpy as np
from msgspec.structs import replace

from meshcut.backends.executable import Bundle
from meshcut.backends.host.loaded import LoadedFunctions
from meshcut.backends.interface import Block, BlockIndex, DeviceFault, Platform, Writer
from meshcut.backends.jax.coordination import Group
from meshcut.backends.jax.gloo_client import GlooClient
from meshcut.backends.jax.monitors.status import Status
from meshcut.errors import MeshcutError


class FailedCheck(MeshcutError):
    """The workers did not all issue the same collectives, or a message between them did not match its checksum."""

    def __init__(self, fault: DeviceFault) -> None:
        super().__init__(fault.reason)
        self.fault = fault


class Functions(Protocol):
    """A bundle's functions, loaded on one device. Each method is that of `Device`, on stacks of one block."""

    def add(self, bundle: Bundle) -> None: ...

    def drop(self, names: Collection[str]) -> None: ...

    def call(self, name: str, blocks: Sequence[Block]) -> list[Block]: ...

    def put(self, array: np.ndarray) -> Block: ...

    def fill(self, shape: tuple[int, ...], dtype: np.dtype, write: Writer) -> Block: ...

    def view(self, block: Block) -> np.ndarray: ...

    def count_nans(self, blocks: Sequence[Block], indices: Sequence[BlockIndex]) -> list[int]: ...

    def self_test(self) -> int: ...


class Driver(Protocol):
    """The kind of device on which a worker runs one bundle."""

    def check(self, workers: int) -> None:
        """Raises BadInput unless this machine can run this many of the bundle's workers. It claims no device."""

    def open(self, group: Group, slot: int) -> Any:
        """Claims the machine's device number `slot`, and returns its client once every rank has claimed its own."""

    def load(self, client: Any) -> Functions:
        """Loads the bundle's functions. If this driver has opened the client, all ranks must call this together."""

    def is_at_work(self) -> bool:
        """Returns whether the open device is sure to be working, and not just spinning in a wait. It may block."""


DriverFor = Callable[[Bundle], Driver]
"""Returns the driver for the device that a bundle was built for."""


def greet(bundle: Bundle, driver_for: DriverFor, client: Any) -> None:
    """Runs the greetings of a bundle's functions, if they have any, which makes all of Gloo's connections."""
    if greetings := {name: each.greeting for name, each in bundle.functions.items() if each.greeting}:
        functions = driver_for(replace(bundle, functions=greetings)).load(client)
        for name, greeting in greetings.items():
            functions.call(name, [functions.put(np.zeros(1, leaf.dtype)) for leaf in greeting.inputs])


class CpuDriver:
    """Runs machine code that the coordinator's compiler made, with Gloo's collectives."""

    def __init__(self, bundle: Bundle, platform: Platform) -> None:
        self._bundle, self._platform = bundle, platform

    def check(self, workers: int) -> None:
        self._platform.check_machine(self._bundle)

    def open(self, group: Group, slot: int) -> GlooClient:
        return GlooClient(group)

    def load(self, client: GlooClient) -> Functions:
        return LoadedFunctions(self._bundle, client, self._platform)

    def is_at_work(self) -> bool:
        """Vouches for nothing. On CPUs the host's threads are watched instead."""
        return False


class Runner:
    """Calls a bundle's functions as one rank of a `jax.distributed` group. Its blocks are stacks of one."""

    def __init__(self, bundle: Bundle, functions: Functions) -> None:
        self._functions = functions
        self._output_counts = {name: len(each.outputs) for name, each in bundle.functions.items()}

    def add(self, bundle: Bundle) -> None:
        """Loads a bundle's functions beside the others."""
        self._functions.add(bundle)
        self._output_counts |= {name: len(each.outputs) for name, each in bundle.functions.items()}

    def drop(self, names: Collection[str]) -> None:
        """Unloads some functions."""
        self._functions.drop(names)

    def call(self, name: str, blocks: Sequence[Block]) -> list[Block]:
        """Runs a function to its end. It cannot be interrupted."""
        results, count = self._functions.call(name, blocks), self._output_counts[name]
        agreed, intact = map(self.view, results[count:])  # See ShardMapCollectives.final_checks.
        if fault := Status(0, False, not agreed, not intact).fault(name):
            raise FailedCheck(fault)
        return results[:count]

    def put(self, array: np.ndarray) -> Block:
        """Copies an array to the device, as this rank's entry in a stack of blocks."""
        return self._functions.put(array[None])

    def fill(self, shape: tuple[int, ...], dtype: np.dtype, write: Writer) -> Block:
        """Makes this rank's entry in a stack of blocks, whose elements `write` sets."""
        return self._functions.fill((1, *shape), dtype, lambda stack: write(stack[0, ...]))

    def view(self, block: Block) -> np.ndarray:
        """Returns a block as a read-only array. On a CPU, that is not a copy."""
        return self._functions.view(block)[0, ...]

    def count_nans(self, blocks: Sequence[Block], indices: Sequence[BlockIndex]) -> list[int]:
        """Counts the NaNs in a part of each block."""
        stacked = [None if index is None else (slice(0, 1), *index) for index in indices]
        return self._functions.count_nans(blocks, stacked)

    def self_test(self) -> int:
        """Returns the device's answer to the self-test."""
        return self._functions.self_test()
