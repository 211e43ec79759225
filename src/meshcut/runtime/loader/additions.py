"""A loader's or a worker's end of services/additions.py, and the choice of the function that takes a batch."""

import itertools
import queue
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import jax
import msgspec
import xxhash

from meshcut.backends.additions import Addition, name_with_shapes
from meshcut.backends.executable import Bundle, Leaf
from meshcut.errors import BrokenRule, DataFault, MeshcutError
from meshcut.runtime.protocol.messages import AdditionReady, WantsAddition
from meshcut.system import processes

_LOOK_EVERY_S = 0.1


class Refusal(msgspec.Struct, frozen=True, tag=True):
    """Why a function cannot be added."""

    reason: str
    is_for_mesh: bool = False
    """Whether the run's own mesh may do what this smaller one cannot."""


class MeshTooSmall(BrokenRule):
    """A run that has shrunk cannot take a batch until it has grown again."""


class Superseded(MeshcutError):
    """The generation that needed an addition has ended."""


def read_addition(ready: AdditionReady) -> Addition:
    """Returns the addition that an agent has fetched. If it was refused, the run ends after the step before."""
    answer: Addition | Refusal = msgspec.msgpack.decode(processes.map_file(ready.path), type=Addition | Refusal)
    if isinstance(answer, Refusal):
        raise (MeshTooSmall if answer.is_for_mesh else BrokenRule)(answer.reason)
    return answer


def function_for(function: str, arrays: Mapping[str, Any], leaves: Sequence[Leaf], is_first: bool = False) -> str:
    """Returns the name of what takes a batch in place of a function with these leaves. Only sizes may differ."""
    advice = "Batches may differ in their sizes, but need the leaves, ranks and dtypes of the first."
    if arrays.keys() != {leaf.name for leaf in leaves}:
        raise DataFault(f"it has the leaves {list(arrays)}, not {[leaf.name for leaf in leaves]}. {advice}")
    for leaf in leaves:
        array = arrays[leaf.name]
        dtypes = array.dtype, jax.dtypes.canonicalize_dtype(array.dtype)
        if len(array.shape) != len(leaf.shape) or leaf.dtype not in dtypes:
            found, wanted = f"{array.dtype}{list(array.shape)}", f"{leaf.dtype}{list(leaf.shape)}"
            raise DataFault(f"its leaf {leaf.name!r} is {found}, not {wanted}. {advice}")
    shapes = [tuple(arrays[leaf.name].shape) for leaf in leaves]
    if shapes == [leaf.shape for leaf in leaves]:
        return function
    return name_with_shapes(function, shapes, is_first and function == "step")


class Taker(NamedTuple):
    """The function that takes a batch, and how it wants the batch's leaves cut."""

    name: str
    leaves: tuple[Leaf, ...]
    hash: int = 0
    """The `BatchHashes.functions`."""
    record: Mapping[str, str] = {}


class Takers:
    """Finds the function for each of a loader's batches, and has it compiled if the shapes are new."""

    def __init__(self, ask: Callable[[WantsAddition], None]) -> None:
        self.is_waiting = False
        self.answers = queue.Queue[AdditionReady]()
        self.newest_generation = 0
        self._ask, self._serials = ask, itertools.count(1)
        self._generation, self._known = 0, dict[str, Taker]()

    def of(self, bundle: Bundle, generation: int, function: str, arrays: Mapping[str, Any], is_first: bool) -> Taker:
        """Returns the taker of a batch. It raises Superseded if a later generation begins while it waits."""
        name = function_for(function, arrays, bundle.batch_of(function), is_first)
        if name == function:
            return Taker(name, bundle.batch_of(function))
        if generation != self._generation:  # It may have another plan.
            self._generation, self._known = generation, {}
        if name not in self._known:
            addition = self._fetch(name, generation)
            hashed = xxhash.xxh3_64_intdigest(f"{name} {addition.program_hash}".encode())
            self._known[name] = Taker(name, addition.executable.inputs[len(bundle.state) :], hashed, addition.record)
        return self._known[name]

    def _fetch(self, name: str, generation: int) -> Addition:
        self._ask(wanted := WantsAddition(generation, next(self._serials), name))
        self.is_waiting = True
        try:
            while self.newest_generation == generation:
                try:
                    ready = self.answers.get(timeout=_LOOK_EVERY_S)
                except queue.Empty:
                    continue
                if ready.serial == wanted.serial:
                    return read_addition(ready)
            raise Superseded
        finally:
            self.is_waiting = False
