"""Keeps track of the memory that a tensor would share with a NumPy array, as after `from_numpy` or `numpy`.

A traced tensor has no memory. So a write of known elements is repeated on the array. After any other write the array is
*outdated*, and code that goes on to use it is refused.
"""

import contextlib
import ctypes
import sys
import weakref
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from types import FrameType
from typing import Any

import numpy as np
import torch

from meshcut.frontend.torch import private
from meshcut.frontend.torch.state.heap import Place, Snapshot
from meshcut.frontend.torch.state.holders import COPIED_BYTES, Holder, bytes_of, hash_of_bytes
from meshcut.frontend.torch.symbolic import conditionals, refusals, tensors, values
from meshcut.frontend.torch.symbolic.dtypes import tensor_of
from meshcut.frontend.torch.symbolic.values import Value
from meshcut.frontend.torch.symbolic.views import Geometry
from meshcut.project.own_code import is_model_file


@dataclass(eq=False)
class _Loan:
    storage: "weakref.ref[torch.UntypedStorage]"
    view: Geometry
    real: torch.Tensor
    """A tensor on the array's memory."""
    hash_in_state: int | None = None
    """Of the array when the traced tensor became part of the state, and so stopped following it."""


class SharedMemory:
    """All such memory of one job."""

    def __init__(self) -> None:
        self._loans: list[_Loan] = []
        self._outdated: list[np.ndarray] = []
        self._adopted: dict[int, torch.Tensor] = {}
        self.real_writes: list[torch.Tensor] = []
        """The real tensors that recorded code has tried to write to. Those have to be adopted (adoption.py)."""
        self.on_outdated: Callable[[], object] = lambda: None
        """It is called when that happens to an array which only the running code may know of."""

    def __bool__(self) -> bool:
        return bool(self._outdated) or any(each.storage() is not None for each in self._loans)

    @contextlib.contextmanager
    def forgetting(self) -> Iterator[None]:
        """Returns a context for a rerun, whose arrays must not pile up."""
        outdated = self._outdated.copy()
        try:
            yield
        finally:
            self._outdated = outdated

    def lend(self, tensor: torch.Tensor, real: torch.Tensor) -> None:
        """Notes that a traced tensor would have the memory of a real one."""
        self._loans = [each for each in self._loans if each.storage() is not None]
        self._loans.append(loan := _Loan(weakref.ref(tensor.untyped_storage()), Geometry.of(tensor), real))
        vars(tensor.untyped_storage()).setdefault("loans", []).append(loan)

    def note_real_write(self, real: torch.Tensor) -> None:
        """Notes a write that is about to be refused."""
        if has_bytes(real):
            self.real_writes.append(real)

    def note_adopted(self, real: torch.Tensor) -> None:
        """Notes that the steps write to a copy of a real tensor."""
        if has_bytes(real):
            self._outdated.append(bytes_of(real))
            self._adopted[real.data_ptr()] = real

    def require_current(self, real: torch.Tensor) -> None:
        """Refuses to read such a tensor. Whatever has kept it was out of reach when its copy took its place."""
        if self._adopted and has_bytes(real) and real.data_ptr() in self._adopted:
            raise refusals.Untraceable("This reads a weight as it was before training.", "Take it from the model.")

    def note_bound(self, tensor: torch.Tensor) -> None:
        """Notes that a tensor is in the state."""
        for loan in getattr(tensor.untyped_storage(), "loans", ()):
            loan.hash_in_state = loan.hash_in_state or hash_of_bytes(bytes_of(loan.real))

    def note_written(self, tensor: torch.Tensor, read: Callable[[Geometry], Value]) -> None:
        """Passes a write on to the arrays of a tensor's storage, unless it may not happen."""
        for loan in list(loans := getattr(tensor.untyped_storage(), "loans", [])):
            value = read(loan.view)
            if value.is_known and loan.real.nbytes <= COPIED_BYTES and not conditionals.enclosing.get():
                with private.without_modes():
                    loan.real.copy_(tensor_of(values.contents(value)))
                loan.hash_in_state = loan.hash_in_state and hash_of_bytes(bytes_of(loan.real))
                if (contents := tensors.contents_of(tensor)) and contents.base == loan.view:
                    contents.shared = loan.real
                continue
            loans.remove(loan)
            self._loans.remove(loan)
            self._outdated.append(memory := bytes_of(loan.real))
            for storage in (each.storage() for each in self._loans if np.shares_memory(memory, bytes_of(each.real))):
                if storage is not None and storage is not tensor.untyped_storage():
                    tensors.forbid(storage, refusals.shares_a_written_array())
            if loan.hash_in_state is None:
                self.on_outdated()

    def outdated_in(self, reached: Snapshot) -> list[Place]:
        """Returns the variables that hold an outdated array, or a real tensor on its memory."""
        if not self._outdated:
            return []
        memories = [(each, each) for each in reached.instances(np.ndarray)]
        memories += [(each, bytes_of(each)) for each in reached.tensors.values() if has_bytes(each)]
        return [place for x, memory in memories if _is_among(memory, self._outdated) for place in reached.places_of(x)]

    def watch(self, reached: Snapshot) -> Callable[[], Place | None]:
        """Returns a function that finds a variable whose array has changed, although its tensor is in the state."""
        loans = [(each, bytes_of(each.real)) for each in self._loans if each.hash_in_state]
        arrays = reached.instances(np.ndarray) if loans else []
        pairs = [(*loan, array) for loan in loans for array in arrays if _is_among(array, loan[1:])]

        def changed() -> Place | None:
            odd = (array for loan, memory, array in pairs if hash_of_bytes(memory) != loan.hash_in_state)
            return next((place for array in odd for place in reached.places_of(array)), None)

        return changed


def has_bytes(tensor: torch.Tensor) -> bool:
    """Tells whether a tensor is a real one with ordinary memory."""
    with private.without_function_modes():
        is_plain = type(tensor) in (torch.Tensor, torch.nn.Parameter) and tensor.layout == torch.strided
        return is_plain and tensor.is_cpu and not (tensor.is_quantized or tensor.is_nested) and tensor.numel() > 0


def _is_among(array: np.ndarray, memories: Iterable[np.ndarray]) -> bool:
    return any(np.shares_memory(array, each) for each in memories)


def local_variables() -> Iterator[Holder]:
    """Yields the variables of each function of the job's that is running."""
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_globals.get("__name__") != "meshcut.frontend.torch.tracing.session":
        if is_model_file(frame.f_code.co_filename):
            yield of_frame(frame)
        frame = frame.f_back


def of_frame(frame: FrameType) -> Holder:
    """Returns a running function's variables. A write leaves those alone that it does not name."""

    def write(contents: dict[str, Any]) -> None:
        frame.f_locals.update(contents)
        if sys.version_info < (3, 13):  # Until then, `f_locals` is a copy.
            ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(frame), 0)

    return Holder("{key}", lambda: dict(frame.f_locals), write)
