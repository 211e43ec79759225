"""Gives a batch's traced tensor the layout of the real one.

`reshape` and `contiguous` return a view of some layouts, and a copy of others. That shows only if a step writes to the
tensor, so only then does it get its layout, which costs a copy. Later batches must have the same layout only if a write
follows such a call. A write to a reshape of a transposed tensor, or of its clone, gives it its layout too.
"""

import math
from itertools import pairwise
from typing import Any, NamedTuple

import torch

from meshcut.frontend.torch.tensors import TracedTensor, contents_of

_MAY_COPY = ("reshape", "flatten", "ravel", "contiguous")
_READ_STRIDES = ("stride", "is_contiguous", "as_strided", "resize")


class Strides(NamedTuple):
    """What decides which reshapes of a tensor are views. `rows[:, :8].T` has the order (1, 0), and the gaps (0,)."""

    order: tuple[int, ...]
    """The dimensions that have several elements, from the largest stride down."""
    gaps: tuple[int, ...]
    """Those that do not end where the next outer one goes on."""
    is_sparse: bool
    """Whether the innermost one has a stride other than 1."""

    @staticmethod
    def of(tensor: torch.Tensor) -> "Strides":
        shape, strides = tensor.shape, tensor.stride()
        order = sorted((dim for dim, size in enumerate(shape) if size > 1), key=lambda dim: -strides[dim])
        gaps = (inner for outer, inner in pairwise(order) if strides[outer] != shape[inner] * strides[inner])
        return Strides(tuple(order), tuple(gaps), bool(order) and strides[order[-1]] != 1)

    @property
    def is_contiguous(self) -> bool:
        return not (self.gaps or self.is_sparse) and list(self.order) == sorted(self.order)

    @property
    def is_transposed(self) -> bool:
        """An expanded tensor is sparse, and its order means nothing."""
        return not self.is_sparse and list(self.order) != sorted(self.order)

    def given_to(self, tensor: torch.Tensor) -> torch.Tensor:
        """Returns a tensor that has this layout and the elements of a contiguous one."""
        if self.is_contiguous:
            return tensor
        order = [*(dim for dim in range(tensor.ndim) if dim not in self.order), *self.order]
        padded = tensor.new_zeros([*(tensor.shape[dim] + (dim in self.gaps) for dim in order), 1 + self.is_sparse])
        view = padded[..., 0].permute([order.index(dim) for dim in range(tensor.ndim)])
        return view[tuple(map(slice, tensor.shape))].copy_(tensor).detach()


Reshapes = list[tuple[int, dict[str, Any], Any]]
"""For each reshape, the size of the memory that it read, the notes of its result's storage, and what that held."""


def note_call(name: str, args: Any, kwargs: dict[str, Any], result: Any, reshapes: Reshapes) -> None:
    """Notes what a storage holds when a function first acts on its layout, and the copies that such calls make."""
    if name.startswith((*_MAY_COPY, *_READ_STRIDES)) or "memory_format" in kwargs:
        tensor = args[0] if args else kwargs.get("input")
        if isinstance(tensor, TracedTensor):
            notes = vars(storage := tensor.untyped_storage())
            notes["reshaped"] = None if name.startswith(_READ_STRIDES) else notes.get("reshaped", contents_of(tensor))
            if isinstance(result, TracedTensor) and (source := contents_of(tensor)):
                reshapes.append((math.prod(source.base.shape), vars(result.untyped_storage()), contents_of(result)))
            if isinstance(result, TracedTensor) and result.untyped_storage() is not storage:
                notes.setdefault("copies", []).append((result.untyped_storage(), contents_of(result)))


def order_may_matter(leaf: torch.Tensor, reshapes: Reshapes) -> bool:
    """Tells whether a real tensor is transposed, and a reshape of it or of any tensor of its size was written to."""
    written = (size for size, notes, was in reshapes if notes.get("contents") is not was)
    return Strides.of(leaf).is_transposed and leaf.numel() in written


def have_mattered(tensor: torch.Tensor) -> bool:
    """Tells whether a tensor, or what a reshape has made of it, was written to after that reshape."""
    notes, now = vars(tensor.untyped_storage()), contents_of(tensor)
    is_copy_written = any(vars(storage).get("contents") is not was for storage, was in notes.get("copies", ()))
    return is_copy_written or notes.get("reshaped", now) is not now
