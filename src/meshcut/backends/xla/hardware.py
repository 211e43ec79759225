"""The few things in which an `XlaDevice` on a CPU differs from one on an accelerator."""

from collections.abc import Sequence
from typing import Any, Protocol

import numpy as np

from meshcut.backends.executable import Bundle
from meshcut.backends.host.loaded import LoadedFunctions
from meshcut.backends.interface import Block, BlockIndex, Platform
from meshcut.backends.xla.coordination import Group
from meshcut.backends.xla.gloo_client import GlooClient
from meshcut.backends.xla.monitors.gloo_progress import GlooProgress
from meshcut.backends.xla.monitors.overdue import Call, OverdueCalls
from meshcut.rpc import Address


class Functions(Protocol):
    """A bundle's functions, loaded on one device. Each method is that of `Device`, on stacks of one block."""

    def call(self, name: str, blocks: Sequence[Block]) -> list[Block]: ...

    def put(self, array: np.ndarray) -> Block: ...

    def view(self, block: Block) -> np.ndarray: ...

    def count_nans(self, blocks: Sequence[Block], indices: Sequence[BlockIndex]) -> list[int]: ...


class Hardware(Protocol):
    """The kind of device on which a worker runs one bundle."""

    has_own_memory: bool
    """Whether blocks are outside the host's memory, so that even copying one can hang."""

    def check(self, workers: int) -> None:
        """Raises BadInput unless this machine can run this many of the bundle's workers."""

    def watch(self, addresses: Sequence[Address], calling_thread: int) -> None:
        """Prepares to measure progress, given the workers' addresses and the id of the thread that calls XLA."""

    def open(self, group: Group, slot: int) -> Any:
        """Returns a client for the machine's device number `slot`, once every rank has one."""

    def load(self, client: Any) -> Functions:
        """Loads the bundle's functions."""

    def finished(self, call: Call, duration_s: float) -> None:
        """Notes that a call has ended."""

    def stalled_s(self, elapsed_s: float, call: Call | None) -> float:
        """Takes a sample, `elapsed_s` after the last, and returns for how long the running call has been stalled."""

    def sent_bytes(self) -> int:
        """Returns the bytes sent so far, or 0 if they cannot be seen."""


def hardware_for(bundle: Bundle, cpu_platform: Platform) -> Hardware:
    """Returns the hardware that a bundle was built for."""
    return Accelerator(bundle) if bundle.target.accelerator else Cpu(bundle, cpu_platform)


class Cpu:
    """Runs machine code that the coordinator's compiler made. The kernel shows whether it makes progress."""

    has_own_memory = False

    def __init__(self, bundle: Bundle, platform: Platform) -> None:
        self._bundle, self._platform = bundle, platform

    def check(self, workers: int) -> None:
        self._platform.check_machine(self._bundle)

    def watch(self, addresses: Sequence[Address], calling_thread: int) -> None:
        self._progress = GlooProgress(addresses, calling_thread)

    def open(self, group: Group, slot: int) -> GlooClient:
        return GlooClient(group)

    def load(self, client: GlooClient) -> Functions:
        return LoadedFunctions(self._bundle, client, self._platform)

    def finished(self, call: Call, duration_s: float) -> None:
        """Does nothing, because progress is observed and need not be predicted."""

    def stalled_s(self, elapsed_s: float, call: Call | None) -> float:
        return self._progress.stalled_s(elapsed_s, call.number if call else None)

    def sent_bytes(self) -> int:
        return self._progress.sent_bytes()


class Accelerator(OverdueCalls):
    """Compiles the certified module for its own device. Only the clock shows whether that makes progress."""

    has_own_memory = True

    def __init__(self, bundle: Bundle) -> None:
        from meshcut.backends.accelerator.drivers import driver_for  # CPU workers' memory has no room for this.

        super().__init__()
        self._bundle, self._driver = bundle, driver_for(bundle)

    def check(self, workers: int) -> None:
        self._driver.check(workers)

    def watch(self, addresses: Sequence[Address], calling_thread: int) -> None:
        """Does nothing, because neither sockets nor threads are watched."""

    def open(self, group: Group, slot: int) -> Any:
        return self._driver.open(group, slot)

    def load(self, client: Any) -> Functions:
        from meshcut.backends.accelerator.loaded import AcceleratorFunctions

        return AcceleratorFunctions(self._bundle, client)
