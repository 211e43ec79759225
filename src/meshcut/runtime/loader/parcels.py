"""Lays out one machine's share of an order's arguments and results (see protocol/calls.py) in an in-memory file.

    | the order | each distinct block of the arguments | each rank's figures | the blocks of the results |
                 <------ from the caller ------------> <--------------- to the caller ------------------>

Of the ranks that hold one block of a result, only the first in the mesh writes it. Every rank's figures include a hash
of its copy, so the caller can compare the replicas. The caller and the workers each work out this layout.
"""

import functools
import itertools
import os
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
import xxhash

from meshcut.backends.executable import Bundle, Leaf, own_name
from meshcut.errors import MeshcutError
from meshcut.rpc import frames
from meshcut.runtime.loader.block_files import write_block
from meshcut.runtime.loader.ring import BlockLayout
from meshcut.runtime.protocol.calls import Order
from meshcut.sharding import Box, Sharding

_ORDER_BYTES = 256
"""The room for an order, besides the name of its function."""
_LEAVES = "leaves/"
_MOST_LAYOUTS = 4096
_COSTS = 2
"""A rank's figures are this many words for what the call cost, and then a hash for each result."""


class Answer(NamedTuple):
    """An order's results as whole arrays, and what it cost the worst worker."""

    arrays: list[np.ndarray]
    sent_bytes: int
    process_bytes: int


class Parcel:
    """The layout for one function and the ranks of one machine."""

    def __init__(
        self, bundle: Bundle, is_stateless: bool, function: str, has_arguments: bool, ranks: tuple[int, ...]
    ) -> None:
        given, self.results = _leaves_of(bundle, is_stateless, function)
        self.arguments = BlockLayout(given if has_arguments else (), ranks)
        self.ranks = ranks
        self.holders = [_first_holders(leaf.sharding, leaf.shape, bundle.mesh.size) for leaf in self.results]
        """For each result and each rank of the mesh, the first rank that has the same block."""
        self.arguments_at = _header_bytes(function)
        self.results_at = end = self.arguments_at + self.arguments.size_bytes
        end += 8 * len(ranks) * (_COSTS + len(self.results))
        self._result_at: dict[tuple[int, int], int] = {}
        for (index, leaf), rank in itertools.product(enumerate(self.results), ranks):
            if self.holders[index][rank] == rank and leaf.block_bytes:
                self._result_at[index, rank], end = end, end + leaf.block_bytes

    def write_results(self, file: int, rank: int, blocks: Iterator[np.ndarray], costs: tuple[int, int]) -> None:
        """Writes a rank's figures, and those of its blocks that no earlier rank holds."""
        figures = list(costs)
        for index, (leaf, block) in enumerate(zip(self.results, blocks, strict=True)):
            figures.append(_hash(_without_padding(block, leaf.sharding.box(leaf.shape, rank))))
            if (offset := self._result_at.get((index, rank))) is not None:
                write_block(file, offset, block)
        write_block(file, self.results_at + 8 * len(figures) * self.ranks.index(rank), np.array(figures, np.uint64))

    def unpack(self, data: bytearray | memoryview, arrays: Sequence[np.ndarray]) -> dict[int, list[int]]:
        """Copies this machine's blocks of the results into whole arrays, and returns each rank's figures."""
        for (index, rank), offset in self._result_at.items():
            box = (leaf := self.results[index]).sharding.box(leaf.shape, rank)
            block: np.ndarray = np.ndarray(leaf.block_shape, leaf.dtype, data, offset - self.results_at)
            arrays[index][tuple(slice(*span) for span in box)] = _without_padding(block, box)
        figures: np.ndarray = np.ndarray((len(self.ranks), _COSTS + len(self.results)), np.uint64, data)
        return dict(zip(self.ranks, figures.tolist(), strict=True))


class Parcels:
    """The layouts of a run's functions. `bundle_with` takes the name of one, and returns a bundle that has it."""

    def __init__(self, bundle_with: Callable[[str], Bundle], is_stateless: bool = False) -> None:
        def lay_out(function: str, has_arguments: bool, ranks: tuple[int, ...]) -> Parcel:
            return Parcel(
                bundle_with("step" if leaves_in(function) else function), is_stateless, function, has_arguments, ranks
            )

        self._layout = functools.lru_cache(_MOST_LAYOUTS)(lay_out)

    def of(self, order: Order, ranks: tuple[int, ...]) -> Parcel:
        """Returns the layout of an order on the machine with these ranks."""
        return self._layout(order.function, order.has_arguments, ranks)

    def assemble(self, order: Order, by_machine: Mapping[tuple[int, ...], bytearray | memoryview]) -> Answer:
        """Joins the machines' results. For a call, it raises if two replicas of a block differ."""
        parcels = [self.of(order, ranks) for ranks in by_machine]
        arrays, figures = [np.empty(leaf.shape, leaf.dtype) for leaf in parcels[0].results], dict[int, list[int]]()
        for parcel in parcels:
            figures |= parcel.unpack(by_machine[parcel.ranks], arrays)
        for index, holders in enumerate(parcels[0].holders if order.call else ()):
            for rank, first in enumerate(holders):
                if figures[rank][_COSTS + index] != figures[first][_COSTS + index]:
                    raise MeshcutError(
                        f'Workers {first} and {rank} hold different copies of the result "'
                        f'{parcels[0].results[index].name}". This is a fault in a processor, in a custom rule or in '
                        "Meshcut. If it repeats, please report it."
                    )
        return Answer(arrays, *(max(each[cost] for each in figures.values()) for cost in range(_COSTS)))


def for_leaves(indices: Iterable[int]) -> str:
    """Returns the name of the function that returns the leaves of the state at these places. It needs no code."""
    return _LEAVES + ",".join(map(str, indices))


def leaves_in(function: str) -> list[int]:
    """Undoes `for_leaves`. Any other function has none."""
    return list(map(int, function.removeprefix(_LEAVES).split(","))) if function.startswith(_LEAVES) else []


def _leaves_of(bundle: Bundle, is_stateless: bool, function: str) -> tuple[Sequence[Leaf], Sequence[Leaf]]:
    """Returns what the caller gives a function, and what it gets back."""
    if indices := leaves_in(function):
        state = bundle.state
        return (), [state[index] for index in indices]
    executable = bundle.functions[function]
    if is_stateless:
        return executable.inputs, executable.outputs
    is_step = own_name(function) == "step"
    return bundle.batch_of(function), bundle.results_of(function)[
        len(bundle.state) :
    ] if is_step else executable.outputs


def order_header(order: Order) -> bytes:
    """Returns the first bytes of an order's file."""
    return bytes(frames.encode(order).ljust(_header_bytes(order.function)))


def read_order(file: int) -> Order:
    """Returns the order that a file is for."""
    body_bytes = frames.body_bytes(os.pread(file, frames.LENGTH.size, 0))
    order: Order = frames.decode(os.pread(file, body_bytes, frames.LENGTH.size), Order)
    return order


def _header_bytes(function: str) -> int:
    return _ORDER_BYTES * (2 + len(function.encode()) // _ORDER_BYTES)


@functools.lru_cache(maxsize=256)
def _first_holders(sharding: Sharding, shape: tuple[int, ...], workers: int) -> tuple[int, ...]:
    first: dict[Box, int] = {}
    return tuple(first.setdefault(sharding.box(shape, rank), rank) for rank in range(workers))


def _without_padding(block: np.ndarray, box: Box) -> np.ndarray:
    return np.asarray(block[tuple(slice(stop - start) for start, stop in box)])


def _hash(array: np.ndarray) -> int:
    """Hashes an array's elements in order. One that is not contiguous is copied only a little at a time."""
    hasher, raw = xxhash.xxh3_64(), array.view(f"V{array.itemsize}")
    chunks = np.nditer(raw, ["external_loop", "buffered", "zerosize_ok"], order="C")
    for chunk in [raw] if raw.flags.c_contiguous else chunks:
        hasher.update(np.ascontiguousarray(chunk).reshape(-1).view(np.uint8).data)
    return hasher.intdigest()
