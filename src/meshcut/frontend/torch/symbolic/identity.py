"""Notices when recorded code asks for the identity or the exact type of what only stands for a Python scalar.

    if batch["flag"] is True: ...
    match batch["flag"]:
        case True: ...

No object can intercept `is` or `type`, and no tracer can see their operands. But the instruction drops its reference to
each operand. So a stand-in has been an operand if its count of references falls while that one instruction runs.
"""

import dis
import inspect
import sys
import weakref
from collections.abc import Callable
from types import CodeType, FrameType
from typing import Any

import torch
from torch.utils.weak import WeakIdKeyDictionary

from meshcut.frontend.torch.symbolic.callers import is_only_shown
from meshcut.project.own_code import is_model_file, is_users_file

stand_ins: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
"""The objects that stand for a scalar, by `id`. Each has that scalar's class as `stands_for`.

So do the tensors that stand for one of two others, as the result of `max` does.
"""
may_be_numbers: Any = WeakIdKeyDictionary()
"""Those tensors among them that may be numbers in eager PyTorch, each with what mixed.py knows of it."""

_UNKNOWN = object()
_Position = tuple[int | None, int | None]
_Test = Callable[[FrameType], Callable[[Any], bool]]
"""Is called before an instruction, and returns what tells whether its answer for a stand-in may have been wrong."""
_Tests = dict[int, tuple[_Test, list[str]]]
"""The instructions to watch by their offsets, each with the local variables that it reads without a reference."""
_found: dict[int, tuple[_Tests, CodeType]] = {}
"""The tests of each code object that has run, by `id`. Hashing one at every call would be slow."""

sys._getframe().f_trace_opcodes = True  # Python 3.12 reports no instruction unless some frame has asked beforehand.


def tracer_for(frame: FrameType, debugger: Any, refuse: Callable[[], object]) -> Any:
    """Returns the trace function for a frame that is starting. `debugger` is the one that it would have, or None."""
    if id(code := frame.f_code) not in _found:
        _found[id(code)] = _tests_in(code), code
    if not (tests := _found[id(code)][0]):
        return debugger
    watch = _Watch(tests, debugger, refuse)
    frame.f_trace, frame.f_trace_opcodes = watch, True  # From Python 3.12 on, the second needs the first.
    return watch


class _Watch:
    """Counts the references to the stand-ins around each of a frame's tests."""

    def __init__(self, tests: _Tests, debugger: Any, refuse: Callable[[], object]) -> None:
        self._tests, self._debugger, self._refuse = tests, debugger, refuse
        self._held, self._counts = list[Any](), list[int]()

    def __call__(self, frame: FrameType, event: str, given: Any) -> "_Watch":
        if self._held:
            self._look_back()
        if event != "opcode":
            self._debugger = self._debugger and (self._debugger(frame, event, given) or self._debugger)
        elif stand_ins and frame.f_lasti in self._tests:
            test, borrowed = self._tests[frame.f_lasti]
            self._is_wrong = test(frame)
            if any(id(x) in stand_ins and self._is_wrong(x) for x in (frame.f_locals.get(name) for name in borrowed)):
                self._refuse()
            self._held = [x for x in (each() for each in stand_ins.valuerefs()) if x is not None]
            self._counts = [*map(sys.getrefcount, self._held)]
        return self

    def _look_back(self) -> None:
        """One whose count has fallen by two was compared with itself, and got the right answer."""
        counts = [*map(sys.getrefcount, self._held)]
        held, self._held = self._held, []
        if any(self._is_wrong(x) for x, old, new in zip(held, self._counts, counts, strict=True) if new == old - 1):
            self._refuse()


def _tests_in(code: CodeType) -> _Tests:
    """Finds the instructions to watch.

    A library passes any object through tests of its own, so only those count that name a scalar or its class.
    """
    is_users, has_literal = is_users_file(code.co_filename), any(type(each) is bool for each in code.co_consts)
    asks_type = "type" in code.co_names and is_model_file(code.co_filename)
    if not (is_users or asks_type or (has_literal and dis.opmap["IS_OP"] in code.co_code[::2])):
        return {}
    steps = [each for each in dis.get_instructions(code) if each.opname not in ("EXTENDED_ARG", "PRECALL")]
    tests, starts = _Tests(), set[_Position]()
    for at, step in enumerate(steps):
        start = (step.positions.lineno, step.positions.col_offset) if step.positions else (None, None)
        if step.opname == "IS_OP":
            last = steps[at - 1]
            is_literal = last.opname == "LOAD_CONST"
            if (is_literal and type(last.argval) is bool) or (is_users and not (is_literal and last.argval is None)):
                tests[step.offset] = _identity_test(steps[:at]), _borrowed(steps[:at])
        elif step.opname == "MATCH_CLASS" and is_users:
            tests[step.offset] = lambda _: may_be_numbers.__contains__, []
        elif step.opname == "LOAD_GLOBAL" and step.argval == "type":
            starts.add(start)
        elif step.opname == "CALL" and asks_type and start in starts:
            starts.remove(start)
            if step.arg == 1 and (is_users or steps[at + 1].argval in ("bool", "int", "float")):
                tests[step.offset] = _type_test, _borrowed(steps[:at])
    return tests


def _borrowed(before: list[dis.Instruction]) -> list[str]:
    """Returns the operands that are local variables. From Python 3.14 on, those may be loaded with no reference."""
    last, *earlier = [each for each in before if each.opname not in ("COPY", "LOAD_ATTR")][:-3:-1]
    names = _names(last) if "BORROW" in last.opname else []
    if last.opname.startswith("LOAD_") and len(names) < 2:
        names += [_names(each)[-1] for each in earlier if "BORROW" in each.opname]
    return names


def _names(step: dis.Instruction) -> list[str]:
    """From Python 3.13 on, one instruction may load two variables."""
    return [*step.argval] if isinstance(step.argval, tuple) else [step.argval]


def _identity_test(before: list[dis.Instruction]) -> _Test:
    def test(frame: FrameType) -> Callable[[Any], bool]:
        other = _last_operand(before, frame)

        def is_wrong(stand_in: Any) -> bool:
            if isinstance(stand_in, torch.Tensor):
                return other is _UNKNOWN or isinstance(other, torch.Tensor)
            if other is _UNKNOWN or id(other) in stand_ins:
                return stand_in.stands_for is bool
            if type(other) is bool is stand_in.stands_for and not is_users_file(frame.f_code.co_filename):
                return bool(stand_in) is other  # A library may look at what all batches have in common.
            return type(other) is stand_in.stands_for is not float

        return is_wrong

    return test


def _type_test(frame: FrameType) -> Callable[[Any], bool]:
    is_pythons = "type" not in frame.f_globals  # Otherwise scalars.py has put one there that gives the right answer.
    is_shown = lambda: is_users_file(frame.f_code.co_filename) and is_only_shown(frame)  # noqa: E731
    return lambda stand_in: is_pythons and not isinstance(stand_in, torch.Tensor) and not is_shown()


def _last_operand(before: list[dis.Instruction], frame: FrameType) -> Any:
    """Returns what some instructions have loaded last, if that is a literal or has a name such as `Phase.WARM`."""
    step = before[-1]
    if step.opname == "LOAD_CONST":
        return step.argval
    if step.opname == "BINARY_SUBSCR" and before[-2].opname == "LOAD_CONST":
        items: Any = _last_operand(before[:-2], frame)
        if getattr(type(items), "__getitem__", None) is dict.__getitem__:
            return dict.get(items, before[-2].argval, _UNKNOWN)
    if step.opname == "LOAD_ATTR":
        found = inspect.getattr_static(_last_operand(before[:-1], frame), step.argval, _UNKNOWN)
        return _UNKNOWN if hasattr(type(found), "__get__") else found
    if step.opname.startswith(("LOAD_GLOBAL", "LOAD_DEREF", "LOAD_FAST")):
        variables = frame.f_builtins | frame.f_globals if step.opname == "LOAD_GLOBAL" else frame.f_locals
        return variables.get(_names(step)[-1], _UNKNOWN)
    return _UNKNOWN
