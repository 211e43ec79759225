"""What a step turns out to change, beside its tensors, and so has to be in the state."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from numbers import Integral, Real

import torch

from meshcut.frontend.torch.state.heap import Change, Place, Snapshot
from meshcut.frontend.torch.symbolic import tensors
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.symbolic.tensors import TracedTensor
from meshcut.frontend.torch.symbolic.views import Geometry
from meshcut.frontend.torch.tracing.selection import Selections
from meshcut.frontend.torch.tracing.session import storage_id


@dataclass
class Changing:
    """What earlier recordings have seen a later step change, and so must be in the state."""

    numbers: dict[str, tuple[Place, type]] = field(default_factory=dict)
    tensors: set[str] = field(default_factory=set)
    lost: set[int] = field(default_factory=set)
    """How many of the numbers each recording could not find again."""
    real: set[str] = field(default_factory=set)
    """The paths of the tensors from outside `make` that a step writes to."""
    apart: set[str] = field(default_factory=set)
    """The paths of the tensors that share memory with another after the first step, but not after the second."""
    selections: Selections = field(default_factory=Selections)
    is_state_read: bool = False
    """Whether a step could tell an optimizer that has no state from one with zeros."""

    def add_numbers(self, found: Iterable[Change]) -> bool:
        """Adds the numbers among some changes, and tells whether any is new."""
        count = len(self.numbers)
        self.numbers |= {each.after.path: (each.after, kind_of(each)) for each in found if is_numeric(each)}
        return len(self.numbers) > count


def is_numeric(change: Change) -> bool:
    """Tells whether a number has become another. A boolean is left out, since it is only ever branched on."""
    are_numbers = all(isinstance(x.was, Real | Number) and not isinstance(x.was, bool) for x in change)
    is_too_large = any(isinstance(each.was, int) and abs(each.was) >= 1 << 63 for each in change)
    is_one_place = change.before.path == change.after.path and change.after.is_writable
    return are_numbers and is_one_place and not is_too_large and not change.after.outermost_copy


def notes_a_result(change: Change) -> bool:
    """Tells whether a variable that held a plain number, or None, has been given something that the call computes."""
    is_result = isinstance(change.after.was, Number) or tensors.is_unknown_scalar(change.after.was)
    return is_result and change.before.is_variable and isinstance(change.before.was, Real | None)


def kind_of(change: Change) -> type:
    """Returns the type that holds a number both before and after its change."""
    kinds = [each.was.kind if isinstance(each.was, Number) else type(each.was) for each in change]
    return int if all(issubclass(kind, Integral) for kind in kinds) else float


def twins_of(snapshot: Snapshot, path: str) -> list[torch.Tensor]:
    """Returns the other tensors on the storage of the one at a path, if that one fills it."""
    tensor = snapshot.tensors.get(path)
    if type(tensor) is not TracedTensor or not Geometry.of(tensor).fills(tensor.untyped_storage().nbytes()):
        return []
    return [x for x in snapshot.instances(TracedTensor) if x is not tensor and storage_id(x) == storage_id(tensor)]
