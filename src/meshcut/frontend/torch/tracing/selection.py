"""Runs both branches of an `if` whose test only the step will know, and selects between all that they leave.

    if step < warmup: return peak * step / warmup
    if torch.isfinite(norm): optimizer.step()

forks.py does that. An `if` is rewritten only once it has been refused as it stood.
"""

import builtins
import contextlib
import gc
import sys
from collections.abc import Iterator
from types import CodeType, FrameType, FunctionType
from typing import Any
from unittest import mock

import torch

from meshcut.errors import BadInput
from meshcut.frontend.torch.symbolic import rewriting
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.symbolic.refusals import Undecided
from meshcut.frontend.torch.tracing.forks import Differs, Fork
from meshcut.frontend.torch.tracing.replay import Replay
from meshcut.frontend.torch.tracing.session import Session
from meshcut.project.own_code import installed_path

EXPECTED_TESTS: set[tuple[str, int]] = set()
"""The files and lines that are rewritten from the first attempt on, which saves recording again."""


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
                    raise Differs("one of them raises an error, or leaves a loop or a block")
            except BadInput as error:
                if not branches.open or isinstance(error, Undecided):
                    raise
                first = self._refusals.get(branches.open[-1].site) or next(iter(self._refusals.values()))
                raise BadInput(f"{first}\nBoth branches were tried, to select between them, but {error}") from error


class _Branches:
    """What the rewritten code calls."""

    def __init__(self, session: Session, replay: Replay) -> None:
        self._session, self._replay = session, replay
        self._by_site: dict[tuple[int, int], Fork | bool] = {}
        self.open: list[Fork] = []
        """The forks whose branches are running, the innermost last."""

    def begin(self, site: int, test: Any, operands: tuple[str, ...] | None, private: tuple[str, ...]) -> bool:
        """Tells whether the first branch runs."""
        frame, test = sys._getframe(1), test.tensor if isinstance(test, Number) else test
        if not (isinstance(test, torch.Tensor) and test.numel() == 1) or self._replay.is_known(test):
            return self._note(frame, site, bool(test))
        self.open.append(Fork(test.detach().reshape(()) != 0, frame, operands, private, self._session, self._replay))
        return self._note(frame, site, self.open[-1])

    def _note(self, frame: FrameType, site: int, state: Fork | bool) -> bool:
        self._by_site[id(frame), site] = state
        return bool(state)

    def _state(self, site: int) -> Fork | bool:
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

    def abandon(self) -> None:
        for fork in reversed(self.open):
            fork.running.close()
