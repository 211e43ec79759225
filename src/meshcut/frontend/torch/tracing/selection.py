"""Runs both branches of an `if` whose test only the step will know, and selects between all that they leave.

    if step < warmup: return peak * step / warmup
    if torch.isfinite(norm): optimizer.step()

The second branch starts from what the first has found. Numbers, tensors and the elements of tensors are then selected.
If the branches differ in anything else, the `if` is refused. It is rewritten only once it has been refused as it stood.
"""

import builtins
import contextlib
import copy
import gc
import os
import sys
from collections.abc import Callable, Iterator, Mapping
from contextvars import ContextVar
from functools import cache
from numbers import Real
from types import CodeType, FrameType, FunctionType
from typing import Any, NamedTuple
from unittest import mock

import numpy as np
import torch

from meshcut.errors import BadInput
from meshcut.frontend.torch import private
from meshcut.frontend.torch.state.heap import Place, Snapshot, is_same
from meshcut.frontend.torch.state.overlay import ABSENT, Overlay, TensorStates
from meshcut.frontend.torch.state.scalars import as_number
from meshcut.frontend.torch.state.settings import SETTINGS
from meshcut.frontend.torch.symbolic import refusals, rewriting, tensors
from meshcut.frontend.torch.symbolic.conditionals import enclosing
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.symbolic.refusals import Undecided
from meshcut.frontend.torch.tracing.loss_scaling import starts_at_zero
from meshcut.frontend.torch.tracing.replay import Replay
from meshcut.frontend.torch.tracing.session import Session, storage_id
from meshcut.project.own_code import installed_path

_ALWAYS = ("hooks", "callbacks", "registries")
"""The roots that any code may reach. They are copied, since a recording adds to them."""
_SCALARS = (Number, Real, np.bool_)
_OF_THE_SYSTEM = "exec fork kill link mkdir posix_spawn remove rename rmdir symlink system truncate"
_EFFECTS = ("subprocess.", "socket.", "shutil.", *(f"os.{name}" for name in _OF_THE_SYSTEM.split()))
"""The starts of the audit events that change something outside the process."""
_WRITING = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
"""The flags with which opening a file may change it."""
EXPECTED_TESTS: set[tuple[str, int]] = set()
"""The files and lines that are rewritten from the first attempt on, which saves recording again."""


class _Differs(BadInput):
    """The branches leave something that cannot be selected."""


class Selections:
    """The lines of a job whose tests are selected, with the refusal that each has had."""

    def __init__(self) -> None:
        self._refusals = dict.fromkeys(sorted(EXPECTED_TESTS), "A test depends on a tensor's value.")
        self._functions: list[tuple[FunctionType, CodeType, CodeType]] = []

    def is_new(self, refusal: Undecided) -> bool:
        """Tells whether a refusal's line has not been rewritten yet."""
        return refusal.site not in self._refusals

    def add(self, refusal: Undecided) -> bool:
        """Tells whether another attempt could get past a refusal. A library's similar tests are taken along."""
        (file, line), before = refusal.site, self._codes()
        is_new, self._refusals[file, line] = self.is_new(refusal), str(refusal)
        if not is_new or self._codes() == before:
            return False
        for other in rewriting.tests_beside(rewriting.source_of(file), line) if installed_path(file) else ():
            self._refusals.setdefault((file, other), str(refusal))
        return True

    def _codes(self) -> dict[tuple[str, CodeType], CodeType]:
        codes: dict[tuple[str, CodeType], CodeType] = {}
        for file in {file for file, _ in self._refusals}:
            lines = frozenset(line for each, line in self._refusals if each == file)
            codes |= {(file, x): y for x, y in rewriting.rewritten(file, rewriting.source_of(file), lines).items()}
        return codes

    def find_functions(self) -> None:
        """Looks for the functions that have one of the lines. `make` may have created some."""
        codes = self._codes()
        files = {file for file, _ in codes}
        functions = [x for x in gc.get_objects() if type(x) is FunctionType] if codes else []
        keys = [(x, (x.__code__.co_filename, x.__code__)) for x in functions if x.__code__.co_filename in files]
        self._functions = [(function, key[1], codes[key]) for function, key in keys if key in codes]

    @contextlib.contextmanager
    def rewritten(self, session: Session, replay: Replay) -> Iterator[None]:
        """Returns a context for one call of the user's code, in which the functions have their new code."""
        if not self._functions:
            yield
            return
        branches = _Branches(session, replay)
        with contextlib.ExitStack() as stack:
            stack.enter_context(mock.patch.dict(vars(builtins), {rewriting.HELPER: branches}))
            for function, old, new in self._functions:
                function.__code__ = new
                stack.callback(setattr, function, "__code__", old)
            stack.callback(branches.abandon)
            try:
                yield
                if branches.open:
                    raise _Differs("one of them raises an error, or leaves a loop or a block")
            except BadInput as error:
                if not branches.open or isinstance(error, Undecided):
                    raise
                first = self._refusals.get(branches.open[-1].site) or next(iter(self._refusals.values()))
                raise BadInput(f"{first}\nBoth branches were tried, to select between them, but {error}") from error


class _Branches:
    """What the rewritten code calls."""

    def __init__(self, session: Session, replay: Replay) -> None:
        self._session, self._replay = session, replay
        self._by_site: dict[tuple[int, int], _Fork | bool] = {}
        self.open: list[_Fork] = []
        """The forks whose branches are running, the innermost last."""

    def begin(
        self, site: int, test: Any, used: tuple[str, ...], assigned: tuple[str, ...], kept: tuple[str, ...]
    ) -> bool:
        """Tells whether the first branch runs. Of the variables that are `assigned`, other code reads the `kept`."""
        frame, test = sys._getframe(1), test.tensor if isinstance(test, Number) else test
        if not (isinstance(test, torch.Tensor) and test.numel() == 1) or self._replay.is_known(test):
            return self._note(frame, site, bool(test))
        self.open.append(
            _Fork(test.detach().reshape(()) != 0, frame, used, assigned, kept, self._session, self._replay)
        )
        return self._note(frame, site, self.open[-1])

    def _note(self, frame: FrameType, site: int, state: "_Fork | bool") -> bool:
        self._by_site[id(frame), site] = state
        return bool(state)

    def _state(self, site: int) -> "_Fork | bool":
        return self._by_site[id(sys._getframe(2)), site]

    def switch(self, site: int) -> bool:
        """Tells whether the second branch runs."""
        if isinstance(state := self._state(site), bool):
            return not state
        state.switch()
        return True

    def end(self, site: int, one: Any = None, other: Any = None) -> Any:
        """Returns the value of a conditional expression."""
        if isinstance(state := self._state(site), bool):
            return one if state else other
        result = state.end(one, other)
        self.open.remove(state)
        return result

    def has(self, site: int, name: str) -> bool:
        return isinstance(state := self._state(site), _Fork) and name in state.variables

    def value(self, site: int, name: str) -> Any:
        return self._state(site).variables[name]  # type: ignore[union-attr]

    def abandon(self) -> None:
        for fork in reversed(self.open):
            fork.running.close()


class _Left(NamedTuple):
    """What one branch has left."""

    variables: dict[str, Any]
    places: dict[Any, tuple[Place, Any]]
    elements: dict[int, tuple[torch.Tensor, torch.Tensor]]
    """Each tensor that it has written to, with a copy of the result."""


class _Fork:
    """One `if` whose branches both run."""

    def __init__(
        self,
        holds: torch.Tensor,
        frame: FrameType,
        used: tuple[str, ...],
        assigned: tuple[str, ...],
        kept: tuple[str, ...],
        session: Session,
        replay: Replay,
    ) -> None:
        self._holds, self._frame, self._session, self._replay = holds, frame, session, replay
        self._assigned, self._kept, self.site = assigned, kept, (frame.f_code.co_filename, frame.f_lineno)
        self._seed, self._snapshots, self._states = torch.initial_seed(), list[Snapshot](), list[TensorStates]()
        self._results: dict[tuple[int, int], tuple[Any, Any, Any]] = {}
        self.variables = self._look(assigned)
        """What the rewritten code is to assign next."""
        always = {name: copy.copy(session.roots()[name]) for name in _ALWAYS}
        self._watch(self._look(used) | always | SETTINGS)
        self.running = self._branch(holds)

    def _look(self, names: tuple[str, ...]) -> dict[str, Any]:
        own, module, code = self._frame.f_locals, self._frame.f_globals, self._frame.f_code
        owners = {x: own if x in (*code.co_varnames, *code.co_cellvars, *code.co_freevars) else module for x in names}
        return {name: owner[name] for name, owner in owners.items() if name in owner}

    def _watch(self, roots: Mapping[str, Any]) -> None:
        self._snapshots.append(snapshot := Snapshot(roots))
        self._states.append(TensorStates(snapshot))

    def _branch(self, is_taken: torch.Tensor) -> contextlib.ExitStack:
        """Returns the context of a branch. A backward pass reaches tensors that the branch does not name."""
        stack = contextlib.ExitStack()

        def watching(function: Callable[..., Any]) -> Callable[..., Any]:
            def run(*args: Any, **kwargs: Any) -> Any:
                if len(self._snapshots) == 1:
                    roots = {name: x for name, x in self._session.roots().items() if name not in _ALWAYS}
                    self._watch(roots | {"locals": dict(self._frame.f_locals)})
                return function(*args, **kwargs)

            return run

        stack.callback(enclosing.reset, enclosing.set((*enclosing.get(), is_taken)))
        stack.enter_context(mock.patch.object(torch.autograd, "backward", watching(torch.autograd.backward)))
        stack.enter_context(mock.patch.object(torch, "save", lambda *_, **__: _refuse_effect("torch.save")))
        stack.callback(_is_in_branch.reset, _is_in_branch.set(True))
        _watch_effects()
        return stack

    def _undone(self) -> _Left:
        """Ends a branch, and undoes it."""
        self.running.close()
        written = {id(x): x for states in self._states for x in states.written()}
        if torch.initial_seed() != self._seed or any(each.has_other_forms() for each in self._states):
            raise _Differs("one of them sets a seed, reshapes a tensor in place, or changes which tensors are trained.")
        if any(each.grad_fn for each in written.values()):
            raise _Differs("one of them writes to a tensor that needs a gradient. Use torch.cond.")
        left = _Left(self._look(self._assigned), {}, {key: (x, x.detach().clone()) for key, x in written.items()})
        for snapshot, states in zip(self._snapshots[::-1], self._states[::-1], strict=True):
            for place, value in _assignments_since(snapshot):
                key = id(place.group.owner.thing), place.group.holder.label, _key(place.key)
                left.places[key] = place, left.places.get(key, (place, value))[1]
            snapshot.restore()
            states.restore_elements()
        return left

    def switch(self) -> None:
        self._of_first = self._undone()
        self.running = self._branch(~self._holds)

    def end(self, one: Any, other: Any) -> Any:
        first, second = both = self._of_first, self._undone()
        written = {key: tensor for key, (tensor, _) in (first.elements | second.elements).items()}
        with torch.no_grad():
            pairs = [[each.elements.get(key, (old, old))[1] for each in both] for key, old in written.items()]
            for tensor, new in zip(written.values(), [torch.where(self._holds, x, y) for x, y in pairs], strict=True):
                tensor.copy_(new)
        for key, (place, _) in (second.places | first.places).items():
            values = (each.places.get(key, (place, place.group.contents.get(place.key, ABSENT)))[1] for each in both)
            Overlay.of([(place.group.holder, place.key, self._in_place(place, *values))]).apply()
        names = [name for name in self._kept if name in first.variables and name in second.variables]
        self.variables = {name: self._selected(name, first.variables[name], second.variables[name]) for name in names}
        return self._selected(rewriting.RESULT, one, other)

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
            raise _Differs(f"they leave `{place.path}` in different states.")
        return self._selected(place.path, one, other)

    def _selected(self, name: str, one: Any, other: Any) -> Any:
        """Two variables that hold one object after either branch must still do so."""
        if is_same(one, other):
            return one
        if (key := (id(one), id(other))) not in self._results:
            is_shared = any((x is one) != (y is other) for x, y, _ in self._results.values())
            if is_shared and isinstance(one, list | dict):
                raise _Differs(f"only one of them leaves the same object in `{name}` and in another variable.")
            self._results[key] = one, other, self._joined(name, one, other)
        return self._results[key][2]

    def _joined(self, name: str, one: Any, other: Any) -> Any:
        if isinstance(one, _SCALARS) and isinstance(other, _SCALARS):
            return Number(torch.where(self._holds, _tensor_of(one), _tensor_of(other)))
        if all(isinstance(each, (torch.Tensor, *_SCALARS)) for each in (one, other)):
            return self._selected_tensor(name, one, other)
        is_new = not (self._snapshots[0].has(one) or self._snapshots[0].has(other))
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
        raise _Differs(f"they leave different things in `{name}`, which are not both numbers or tensors.")

    def _selected_tensor(self, name: str, one: Any, other: Any) -> torch.Tensor:
        given = [each for each in (one, other) if isinstance(each, torch.Tensor)]
        if any(each.requires_grad for each in given):
            raise _Differs(f"`{name}` needs a gradient. Use torch.cond.")
        like = given[0]
        is_mixed = len(given) == 1 and (like.ndim or not like.is_floating_point())
        if is_mixed or (like.shape, like.dtype) != (given[-1].shape, given[-1].dtype):
            raise _Differs(f"they leave `{name}` with different shapes or dtypes.")
        one, other = (x if isinstance(x, torch.Tensor) else _tensor_of(x).to(like.dtype) for x in (one, other))
        result = torch.where(self._holds, one, other)
        storages = set(map(storage_id, given))
        sharing = [
            z for *pair, z in self._results.values() for x in pair if torch.is_tensor(x) and storage_id(x) in storages
        ]
        for each in (*given, *sharing):
            if isinstance(each, tensors.TracedTensor):
                tensors.entangle(result, each, refusals.selected_and_written())
        return result


def _tensor_of(number: Any) -> torch.Tensor:
    return (number if isinstance(number, Number) else as_number(number)).tensor


def _key(thing: Any) -> Any:
    """A tensor cannot be compared with `==`."""
    return id(thing) if isinstance(thing, torch.Tensor | Number | np.ndarray) else thing


def _assignments_since(snapshot: Snapshot) -> Iterator[tuple[Place, Any]]:
    """Yields the places that hold something else now, with that."""
    for group in snapshot.groups():
        if group.holder.is_fixed or group.is_in_cache or isinstance(group.owner.thing, torch.Generator):
            continue
        with private.without_function_modes():
            old, now = group.contents, group.holder.read()
        for key in old | now:
            was, value = old.get(key, ABSENT), now.get(key, ABSENT)
            if not (is_same(was, value) or (group.holder.is_copy and type(was) is tuple and was == value)):
                place = Place(group.place(key if isinstance(key, str | int) else "...").path, group, key)
                if not group.holder.write:
                    raise _Differs(f"one of them changes `{place.path}` for good.")
                yield place, value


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
    raise _Differs(f"one of them calls `{name}`, which changes something outside the process.")
