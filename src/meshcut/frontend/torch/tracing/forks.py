"""Runs both branches of one `if`, observes all that each does, and selects between the outcomes.

Python's variables are compared with a snapshot, and each write to a tensor is noted as it happens. The second branch
starts from what the first has found. Numbers, tensors and the elements of tensors are then selected. If the branches
differ in anything else, the `if` is refused.
"""

import contextlib
import copy
import math
import os
import sys
from collections.abc import Iterator
from contextvars import ContextVar
from functools import cache
from numbers import Real
from types import CellType, FrameType, FunctionType, GeneratorType
from typing import Any, NamedTuple, NoReturn
from unittest import mock

import numpy as np
import torch
from torch.utils.hooks import RemovableHandle

from meshcut.errors import BadInput
from meshcut.frontend.torch import private
from meshcut.frontend.torch.state.heap import Place, Snapshot, is_same, is_unchanged
from meshcut.frontend.torch.state.holders import Holder, is_patch, of_globals
from meshcut.frontend.torch.state.overlay import ABSENT, Overlay, TensorStates
from meshcut.frontend.torch.state.scalars import as_number, widened
from meshcut.frontend.torch.state.settings import SETTINGS
from meshcut.frontend.torch.state.shared_memory import local_variables, of_frame
from meshcut.frontend.torch.symbolic import mixed, refusals, rewriting, tensors
from meshcut.frontend.torch.symbolic.conditionals import enclosing
from meshcut.frontend.torch.symbolic.extremes import noting_hooks, present_choices
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.symbolic.tripwires import Alarm, Tripwire
from meshcut.frontend.torch.symbolic.values import Value
from meshcut.frontend.torch.symbolic.views import Geometry
from meshcut.frontend.torch.tracing.loss_scaling import starts_at_zero
from meshcut.frontend.torch.tracing.random_draws import place_of
from meshcut.frontend.torch.tracing.replay import Replay
from meshcut.frontend.torch.tracing.session import LEAST_DATASET, NOTICED, Session, generators, storage_id
from meshcut.support.contexts import setting
from meshcut.support.objects import names_in

_SCALARS = (Number, Real, np.bool_)
_PLAIN = (type(None), bool, int, float, str, Number, tuple, list, dict, Holder)
_OF_NUMBERS = {"abs", "bool", "float", "int", "max", "min", "round"}
_SEEING_UNBOUND = {"locals", "vars", "dir", "eval", "exec", "f_locals", "NameError", "UnboundLocalError"}
_OF_THE_SYSTEM = "exec fork kill link mkdir posix_spawn putenv remove rename rmdir symlink system truncate unsetenv"
_EFFECTS = ("subprocess.", "socket.", "shutil.", *(f"os.{name}" for name in _OF_THE_SYSTEM.split()))
"""The starts of the audit events that change something outside the process."""
_WRITING = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
"""The flags with which opening a file may change it."""


class Differs(BadInput):
    """The branches leave something that cannot be selected."""


class _Left(NamedTuple):
    """What one branch has left."""

    variables: dict[str, Any]
    places: dict[Any, tuple[Place, Any]]
    elements: dict[int, tuple[torch.Tensor, torch.Tensor]]
    """For each older storage that it has written to, a tensor with all of its elements and a copy of the result."""
    moves: dict[int, tuple[torch.Tensor, torch.Tensor]]
    """Each tensor whose `data` it has replaced, with the new one."""
    forbidden: dict[torch.UntypedStorage, refusals.Untraceable]


class _Writes:
    """The writes of one branch to storages that are older than it, through whatever tensor."""

    def __init__(self) -> None:
        self._before: dict[int, tensors.Contents | None] = {}
        self._through: dict[int, torch.Tensor] = {}
        self._values, self._casts = set[Value](), set[torch.dtype]()
        self._marks: dict[torch.UntypedStorage, dict[str, Any]] = {}
        self.forbidden: dict[torch.UntypedStorage, refusals.Untraceable] = {}
        """The storages that eager PyTorch may write to with these. The other branch can still use them."""

    def note(self, tensor: torch.Tensor, contents: tensors.Contents | None) -> None:
        if contents is None or contents is (old := tensors.contents_of(tensor)):
            return
        self.forbidden |= (twins := tensors.twins_of(tensor))
        for storage in (tensor.untyped_storage(), *twins) if twins else ():
            self._marks.setdefault(storage, tensors.marks_of(storage))
        if self._before.setdefault(storage_id(tensor), old):
            self._through[id(tensor)] = tensor
            self._values.add(contents.value)
        elif any(x in self._values and x.dtype != contents.value.dtype for x in contents.value.call.operands):
            self._casts.add(tensor.dtype)

    def undone(self) -> dict[int, tuple[torch.Tensor, torch.Tensor]]:
        """Undoes them, and returns `_Left.elements`."""
        if torch.is_autocast_enabled("cpu") and torch.get_autocast_dtype("cpu") in self._casts:
            raise Differs("one of them changes a tensor and casts it, and the autocast around them may keep the cast.")
        found = {}
        for storage, marks in self._marks.items():
            tensors.put_marks(storage, marks)
        for tensor in self._through.values():
            if private.base_of(tensor).grad_fn:
                raise Differs("one of them writes to a tensor that needs a gradient. Use torch.cond.")
            if (old := self._before[key := storage_id(tensor)]) and tensors.contents_of(tensor) is not old:
                flat = Geometry.contiguous([tensor.untyped_storage().nbytes() // tensor.itemsize], tensor.dtype)
                base = old.base if old.base.dtype == tensor.dtype else flat
                whole = tensor.detach().as_strided(base.shape, base.strides, 0)
                found[key] = whole, whole.clone()
                tensors.attach(tensor, old)
        return found


class _Unselected(Alarm):
    """Refuses the use of a variable that seemed to be of use only inside the branches."""

    def __init__(self, replay: Replay, reason: str) -> None:
        super().__init__()
        self._replay, self._reason = replay, reason

    def ring(self, path: str = "") -> NoReturn:
        reason = f"This uses what both branches of an earlier `if` were run for, but {self._reason}"
        raise self._replay.later(refusals.Untraceable(reason, "Choose with torch.where."))()


class Fork:
    """One `if` whose branches both run."""

    def __init__(
        self,
        holds: torch.Tensor,
        frame: FrameType,
        operands: tuple[str, ...] | None,
        private: tuple[str, ...],
        session: Session,
        replay: Replay,
    ) -> None:
        """Branches that are mere arithmetic have `operands`. Only the branches name the `private` variables."""
        self._holds, self._frame, self._session, self._replay = holds, frame, session, replay
        self._private, self.site = private, (frame.f_code.co_filename, frame.f_lineno)
        self._results: dict[tuple[int, int], tuple[Any, Any, Any]] = {}
        self._variables = of_frame(frame).read()
        self._snapshot = (operands is not None and self._of_operands(operands)) or self._of_everything()
        self._states, self._generators = TensorStates(self._snapshot), self._snapshot.instances(torch.Generator)
        self._begin(holds)

    def _of_operands(self, operands: tuple[str, ...]) -> Snapshot | None:
        """Returns a snapshot of some variables, if that shows all they lead to. An `if` for each weight needs this."""
        code, module = self._frame.f_code, self._frame.f_globals
        own = dict.fromkeys((*code.co_varnames, *code.co_cellvars)) | self._variables
        names = [x for x in operands if x not in own and (x not in _OF_NUMBERS or is_patch(module.get(x)))]
        values = [own[x] if x in own else module.get(x, ABSENT) for x in operands if x in own or x in names]
        if not all(map(_is_plain, values)):
            return None
        snapshot = Snapshot({"globals": of_globals(module, names), "variables": values} | SETTINGS)
        return snapshot if all(map(_is_plain, snapshot.instances(object))) else None

    def _of_everything(self) -> Snapshot:
        """A rerun passes over data sets. If a branch changes one, the rerun differs from the recording."""
        code, module = self._frame.f_code, self._frame.f_globals
        function = FunctionType(code, module, closure=tuple(CellType() for _ in code.co_freevars))
        roots = {name: copy.copy(x) if name in NOTICED else x for name, x in self._session.roots().items()}
        others = [function, of_globals(module, sorted(names_in(code))), *(each.read() for each in local_variables())]
        roots |= generators() | SETTINGS | {"variables": [self._variables, *others]}
        return Snapshot(roots, most_items=LEAST_DATASET if self._replay.memo else math.inf)

    def _places(self) -> list[tuple[int, int]]:
        return list(map(place_of, (torch.default_generator, *self._generators)))

    def _begin(self, is_taken: torch.Tensor) -> None:
        self.running, self._writes, self._handles = contextlib.ExitStack(), _Writes(), list[RemovableHandle]()
        self._starts = [(each, self._replay.random.has_drawn_at(each)) for each in self._places()]
        _watch_effects()
        for context in (
            setting(enclosing, (*enclosing.get(), is_taken)),
            setting(tensors.before_writes, (*tensors.before_writes.get(), self._writes.note)),
            setting(_is_in_branch, True),
            noting_hooks(self._handles),
            mock.patch.object(torch, "save", lambda *_, **__: _refuse_effect("torch.save")),
        ):
            self.running.enter_context(context)

    def _undone(self) -> _Left:
        """Ends a branch, and undoes it. A generator goes on from where it is, so that no draw comes twice."""
        self.running.close()
        for (old, was_rewound), new in zip(self._starts, self._places(), strict=True):
            if new != old and (new[0] != old[0] or was_rewound or self._replay.random.has_drawn_at(new)):
                raise Differs("one of them sets a seed, or decides whether a later draw repeats an earlier one.")
        if self._states.has_other_forms():
            raise Differs("one of them reshapes a tensor in place, or changes which tensors are trained.")
        moves = {id(tensor): (tensor, data) for tensor, data in self._states.undo_moves()}
        left = _Left(of_frame(self._frame).read(), {}, self._writes.undone(), moves, self._writes.forbidden)
        with private.without_function_modes():
            changed = [(x, found) for x in self._snapshot.groups() if (found := list(_assignments_in(x)))]
            for group, found in changed:
                for place, value in () if group.is_in_cache else found:
                    left.places[id(group.owner.thing), group.holder.label, _key(place.key)] = place, value
                if group.holder.write:
                    group.holder.write(group.contents)
        of_frame(self._frame).write(self._variables)  # type: ignore[misc]
        for handle in self._handles:  # Those that are left are kept in C++, or by a tensor that the branch has made.
            if handle.id in (hooks := handle.hooks_dict_ref() or {}):
                hooks[handle.id] = lambda *_: _Unselected(self._replay, "one of them has added a hook.").ring()
        return left

    def switch(self) -> None:
        self._of_first = self._undone()
        self._begin(~self._holds)

    def end(self, one: Any, other: Any) -> Any:
        first, second = both = self._of_first, self._undone()
        written = {key: tensor for key, (tensor, _) in (first.elements | second.elements).items()}
        with torch.no_grad():
            pairs = [[each.elements.get(key, (old, old))[1] for each in both] for key, old in written.items()]
            for tensor, new in zip(written.values(), [torch.where(self._holds, x, y) for x, y in pairs], strict=True):
                twins = vars(tensor.untyped_storage()).pop("twins", None)  # The branches' own writes decide on those.
                tensor.copy_(new)
                vars(tensor.untyped_storage()).update({"twins": twins} if twins else {})
        for key, (tensor, _) in (first.moves | second.moves).items():
            tensor.data = self._selected("data", *(each.moves.get(key, (tensor, tensor.data))[1] for each in both))
        for key, (place, _) in (second.places | first.places).items():
            held = (each.places.get(key, (place, place.group.contents.get(place.key, ABSENT)))[1] for each in both)
            Overlay.of([(place.group.holder, place.key, self._in_place(place, *held))]).apply()
        names = sorted(first.variables | second.variables, key=self._private.__contains__)
        variables = {x: self._in_variable(x, *(each.variables.get(x, ABSENT) for each in both)) for x in names}
        of_frame(self._frame).write(variables)  # type: ignore[misc]
        result = self._selected(rewriting.RESULT, one, other)
        for storage, refusal in (first.forbidden | second.forbidden).items():
            tensors.forbid(storage, refusal)
        return result

    def _in_variable(self, name: str, one: Any, other: Any) -> Any:
        """Where only one branch binds a variable, eager PyTorch can read it only after that one."""
        if one is ABSENT or other is ABSENT or (one is other and name not in self._variables):
            if _SEEING_UNBOUND.isdisjoint(self._frame.f_code.co_names):
                return other if one is ABSENT else one
            raise Differs(f"only one of them leaves anything in `{name}`.")
        try:
            return self._selected(name, one, other)
        except Differs as error:
            if name not in self._private or not _SEEING_UNBOUND.isdisjoint(self._frame.f_code.co_names):
                raise
            return Tripwire(_Unselected(self._replay, str(error)), name, None)

    def _in_place(self, place: Place, one: Any, other: Any) -> Any:
        """Some optimizers take a state of zeros for none."""
        made, scaling = other if one is ABSENT else one, self._replay.scaling
        owners = (x for x in self._session.optimizers if vars(x).get("state") is place.group.owner.thing)
        if (one is ABSENT) != (other is ABSENT) and not scaling.is_state_read and any(map(starts_at_zero, owners)):
            for tensor in filter(torch.is_tensor, private.leaves(made)):
                tensor.copy_(torch.where(self._holds if made is one else ~self._holds, tensor, 0))
            scaling.has_zeroed = True
            return made
        if _key(place.key) == "_opt_called":  # Only a warning reads this.
            return True
        if not place.is_variable and not is_same(one, other):
            raise Differs(f"they leave `{place.path}` in different states.")
        return self._selected(place.path, one, other)

    def _selected(self, name: str, one: Any, other: Any) -> Any:
        """Two variables that hold one object after either branch must still do so."""
        if is_same(one, other):
            return one
        if (key := (id(one), id(other))) not in self._results:
            is_shared = any((x is one) != (y is other) for x, y, _ in self._results.values())
            if is_shared and isinstance(one, list | dict):
                raise Differs(f"only one of them leaves the same object in `{name}` and in another variable.")
            self._results[key] = one, other, self._joined(name, one, other)
        return self._results[key][2]

    def _is_the_test(self, answer: Number) -> bool:
        return self._replay.are_equal(self._holds, answer.tensor != 0)

    def _joined(self, name: str, one: Any, other: Any) -> Any:
        if (choices := present_choices.get()) and choices.has_told_classes:
            one, other = mixed.in_branch(one, True, self._is_the_test), mixed.in_branch(other, False, self._is_the_test)
        if isinstance(one, _SCALARS) and isinstance(other, _SCALARS):
            return Number(torch.where(self._holds, _tensor_of(one), _tensor_of(other))).like(one, other)
        if all(isinstance(each, (torch.Tensor, *_SCALARS)) for each in (one, other)):
            return self._selected_tensor(name, one, other)
        is_new = not (self._snapshot.has(one) or self._snapshot.has(other))
        if type(one) is type(other) is dict and is_new and list(one) == list(other):
            return {key: self._selected(f"{name}[{key}]", one[key], other[key]) for key in one}
        if (
            type(one) is type(other)
            and (type(one) is tuple or (type(one) is list and is_new))
            and len(one) == len(other)
        ):
            return type(one)(
                self._selected(f"{name}[{at}]", *pair) for at, pair in enumerate(zip(one, other, strict=True))
            )
        raise Differs(f"they leave different things in `{name}`, which are not both numbers or tensors.")

    def _selected_tensor(self, name: str, one: Any, other: Any) -> torch.Tensor:
        given = [each for each in (one, other) if isinstance(each, torch.Tensor)]
        choices = present_choices.get()
        if any(each.requires_grad for each in given) and not (choices and choices.has_told_classes):
            raise Differs(f"`{name}` needs a gradient. Use torch.cond.")
        like = given[0]
        is_mixed = len(given) == 1 and (like.ndim or not like.is_floating_point())
        if is_mixed or (like.shape, like.dtype) != (given[-1].shape, given[-1].dtype):
            raise Differs(f"they leave `{name}` with different shapes or dtypes.")
        dtype = next(filter(torch.is_tensor, options := widened(one, other))).dtype
        first, second = (x if isinstance(x, torch.Tensor) else _tensor_of(x).to(dtype) for x in options)
        result = (choices.chosen if choices else torch.where)(self._holds, first, second)
        mixed.note_choice(result, self._holds, one, other)
        tensors.note_chosen(result, (one, other), refusals.selected_and_written())
        return result


def _tensor_of(number: Any) -> torch.Tensor:
    return (number if isinstance(number, Number) else as_number(number)).tensor


def _key(thing: Any) -> Any:
    """A tensor cannot be compared with `==`."""
    return id(thing) if isinstance(thing, torch.Tensor | Number | np.ndarray) else thing


def _assignments_in(group: Any) -> Iterator[tuple[Place, Any]]:
    """Yields the places of a snapshot's group that hold something else now, with that."""
    owner = group.owner.thing
    if (
        group.holder.is_fixed
        or isinstance(owner, torch.Generator)
        or (type(owner) is GeneratorType and owner.gi_running)
    ):
        return
    old, now = group.contents, group.holder.read()
    for key in () if is_unchanged(old, now) else old | now:
        was, value = old.get(key, ABSENT), now.get(key, ABSENT)
        is_equal = is_same(was, value) or (group.holder.is_copy and type(was) is tuple and was == value)
        if not is_equal and _key(key) != "__warningregistry__":
            place = Place(group.place(key if isinstance(key, str | int) else "...").path, group, key)
            if not group.holder.write and not group.is_in_cache:
                raise Differs(f"one of them changes `{place.path}` for good.")
            yield place, value


def _is_plain(thing: Any) -> bool:
    """Tells whether a snapshot shows all that an object leads to. Autograd's graph, for one, may lead to any hook."""
    if issubclass(kind := type(thing), torch.Tensor):
        return bool(thing.is_leaf)
    return kind in _PLAIN or is_patch(thing) or thing is torch or thing is math


_is_in_branch = ContextVar("is_in_branch", default=False)


@cache
def _watch_effects() -> None:
    """A branch that is rarely taken would otherwise write its file in every recording, and with no data."""

    def on_event(event: str, arguments: tuple[Any, ...]) -> None:
        is_effect = _is_in_branch.get() and (
            event.startswith(_EFFECTS) or (event == "open" and arguments[2] & _WRITING)
        )
        if is_effect and not sys._getframe(1).f_code.co_filename.startswith("<frozen importlib"):
            _refuse_effect(event)

    sys.addaudithook(on_event)


def _refuse_effect(name: str) -> None:
    raise Differs(f"one of them calls `{name}`, which changes something outside the process.")
