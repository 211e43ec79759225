"""A worker's end of a caller's orders. Their arrays are in a file of the agent's (see input/parcels.py).

A call reads its arguments straight into the buffers that `peak_bytes` counts, and writes its results straight from
those, so the worker holds no other copy.
"""

import contextlib
import os
from collections.abc import Iterator, Sequence
from functools import partial

import numpy as np

from meshcut.backends.interface import Block, Device
from meshcut.runtime.loader.block_files import read_block
from meshcut.runtime.loader.parcels import Parcel, Parcels, leaves_in, read_order
from meshcut.runtime.protocol.calls import Order
from meshcut.runtime.protocol.messages import Join
from meshcut.runtime.worker.agent_link import GenerationOver
from meshcut.runtime.worker.functions import HeldFunctions
from meshcut.runtime.worker.views import Views
from meshcut.system import processes


class WorkerOrders:
    """Reads and answers the orders of one generation, as one rank."""

    def __init__(
        self, path: str, functions: HeldFunctions, is_stateless: bool, join: Join, device: Device, views: Views
    ) -> None:
        self._views = views
        self._path, self._functions, self._join, self._device = path, functions, join, device
        self._parcels = Parcels(lambda _: functions.bundle, is_stateless)

    def load_step(self) -> bool:
        """Readies the function that is to take the ordered step's batch, unless the step is on the job's own."""
        with self._opened() as (_, order, _):
            return order.has_arguments

    def given_batch(self) -> list[Block] | None:
        """Returns this rank's blocks of the ordered step's batch, or None if the step is on the job's own."""
        with self._opened() as (file, order, parcel):
            return self._arguments(file, parcel) if order.has_arguments else None

    def give_metrics(self, metrics: Sequence[Block]) -> None:
        """Writes the ordered step's metrics for the caller, given all its results that follow the state."""
        with self._opened() as (file, _, parcel):
            parcel.write_results(file, self._join.rank, map(self._device.view, metrics[: len(parcel.results)]), (0, 0))

    def call(self, state: Sequence[Block]) -> int:
        """Carries out the ordered call, writes its results for the caller, and returns the worker's peak memory."""
        device, sent_before = self._device, self._device.sent_bytes()
        with self._opened() as (file, order, parcel):
            if indices := leaves_in(order.function):
                results = [state[index] for index in indices]
            else:
                results = device.call(order.function, [*state, *self._arguments(file, parcel)])
            costs = device.sent_bytes() - sent_before, processes.memory_bytes("VmHWM")
            parcel.write_results(file, self._join.rank, self._views.of(results), costs)
        return costs[1]

    @contextlib.contextmanager
    def _opened(self) -> Iterator[tuple[int, Order, Parcel]]:
        """Opens the latest order's file. Each has a new one, so a worker that wakes late cannot spoil another's."""
        file = os.open(self._path, os.O_RDWR)
        try:
            if (order := read_order(file)).generation != self._join.lease.generation:
                raise GenerationOver
            if not leaves_in(order.function):
                self._functions.require(order.function)
            yield file, order, self._parcels.of(order, self._join.machine_ranks)
        finally:
            os.close(file)

    def _arguments(self, file: int, parcel: Parcel) -> list[Block]:
        return [
            self._device.fill(
                leaf.block_shape, np.dtype(leaf.dtype), partial(read_block, file, parcel.arguments_at + offset)
            )
            for leaf, offset in parcel.arguments.of_rank[self._join.rank]
        ]
