"""Cuts recorded code off from what lies outside Python's variables: clocks, entropy and files.

Each process makes its own recording, and the tape compares only with that one. So what two processes might find
differently is refused. A file may be read by a call that keeps what it has read, so that later calls need not.
"""

import contextlib
import datetime
import io
import os
import random
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from types import FrameType, ModuleType
from typing import Any
from unittest import mock

import numpy as np
import safetensors
import torch
from jax.extend import source_info_util

from meshcut.errors import BadInput
from meshcut.frontend.torch.patching import replaced, stand_in
from meshcut.frontend.torch.state.holders import position_in
from meshcut.frontend.torch.symbolic.callers import is_only_shown
from meshcut.frontend.torch.symbolic.refusals import Untraceable
from meshcut.frontend.torch.symbolic.values import Origin
from meshcut.frontend.torch.tracing.random_draws import has_meshcuts_seed
from meshcut.frontend.torch.tracing.replay import Replay
from meshcut.project.own_code import is_users_file, loaded_namespaces

_TIMERS = ("time", "monotonic", "perf_counter", "process_time", "thread_time", "clock_gettime")
_CLOCKS = (*(getattr(time, name + unit) for name in _TIMERS for unit in ("", "_ns")), os.times, os.getpid)
_CALENDARS: dict[Any, int] = {time.localtime: 0, time.gmtime: 0, time.ctime: 0, time.asctime: 0, time.strftime: 1}
"""These read the clock unless they get an argument at this position."""
_HOUSEKEEPING = {"meshcut", "jax", "importlib", "importlib_metadata", "linecache", "inspect", "warnings", "logging"}
_HOUSEKEEPING |= {"tempfile", "copy", "_pytest"}
"""What these packages read does not reach the code that calls them."""
_HIDDEN = frozenset({"cache_info", "tell", "initial_seed", "seed"})
"""These methods are in C, and cannot be replaced. They tell of state that no snapshot compares."""


class Seal:
    """Stands between the recordings of one job and the world."""

    def __init__(self, replay: Replay) -> None:
        self._replay, self._thread = replay, 0
        self.file_read: BadInput | None = None
        """The refusal for the first file that the latest recording has read."""

    @contextlib.contextmanager
    def closed(self, namespaces: Sequence[dict[str, Any]]) -> Iterator[None]:
        """Returns the context for one recording. `namespaces` are globals that may belong to no imported module."""
        functions = {each: self._before(each, self._clock(each.__name__)) for each in _CLOCKS}
        functions |= {each: self._before(each, self._clock(each.__name__, at)) for each, at in _CALENDARS.items()}
        functions |= {each: self._before(each, self._entropy) for each in (os.urandom, os.getrandom, torch.seed)}
        for each in (os.stat, os.access, os.listdir, os.scandir, os.fstat, os.lseek, os.read, safetensors.safe_open):
            functions[each] = self._before(each, self._file)
        functions[io.open] = self._before(io.open, self._open)
        methods: list[tuple[type, str, Callable[..., None]]] = [
            (random.Random, "seed", lambda _, a=None, *__, **___: self._entropy() if a is None else None),
            (subprocess.Popen, "__init__", lambda _, *args, **__: self._file("the output of a process")),
            (socket.socket, "connect", lambda _, address: self._file(address)),
        ]
        with contextlib.ExitStack() as stack:
            stack.enter_context(replaced(functions, namespaces))
            for owner, name, check in methods:
                stack.enter_context(mock.patch.object(owner, name, self._before(getattr(owner, name), check)))
            stack.enter_context(self._with_classes_replaced(namespaces))
            self._thread, self.file_read = threading.get_ident(), None
            stack.callback(setattr, self, "_thread", 0)
            yield

    def follow(self, outer: FrameType) -> None:
        """Looks at each call that one of the user's functions makes, if it names a hidden method. That is slow."""

        def on_event(frame: FrameType, event: str, given: Any) -> None:
            if frame is outer and event == "return":
                sys.setprofile(None)
            elif event == "c_call" and given.__name__ in _HIDDEN and (caller := _users_frame(frame)):
                self._hidden_call(given.__name__, given.__self__, caller)

        if not _HIDDEN.isdisjoint(outer.f_code.co_names) and not sys.getprofile():
            sys.setprofile(on_event)

    def _hidden_call(self, name: str, owner: Any, caller: FrameType) -> None:
        if name == "seed":
            if isinstance(owner, torch.Generator):
                self._refuse("This asks the system for a fresh seed", "Leave the generator as it is.")
            return
        if name == "tell":
            is_hidden = isinstance(owner, io.IOBase) and position_in(owner) is None
        else:
            is_hidden = name == "cache_info" or (isinstance(owner, torch.Generator) and has_meshcuts_seed(owner))
        if is_hidden and not is_only_shown(caller):
            self._refuse(f"This calls {name}()", "Keep the number in a variable.")

    @contextlib.contextmanager
    def _with_classes_replaced(self, namespaces: Sequence[dict[str, Any]]) -> Iterator[None]:
        """Classes in C cannot be patched, so the user's code gets stand-ins for them."""

        def random_state(seed: Any = None, real: Any = np.random.RandomState) -> Any:
            if seed is None:
                self._entropy()
            return real(seed)  # It takes entropy before it looks at its seed, but does so below a frame of Meshcut's.

        classes: dict[Any, Any] = {np.random.RandomState: stand_in(np.random.RandomState, random_state)}
        for kind, names in ((datetime.datetime, ("now", "utcnow", "today")), (datetime.date, ("today",))):
            clocks = {name: self._before(getattr(kind, name), self._clock(name)) for name in names}
            classes[kind] = stand_in(kind, kind, **clocks)
        own = [each for each in loaded_namespaces().values() if is_users_file(each.get("__file__"))]

        class Module(ModuleType):
            def __getattribute__(self, name: str) -> Any:
                found = super().__getattribute__(name)
                is_for_user = isinstance(found, type) and is_users_file(sys._getframe(1).f_code.co_filename)
                return classes.get(found, found) if is_for_user else found

        np.random.__class__ = datetime.__class__ = Module
        try:
            with replaced(classes, [*own, *namespaces], in_every_module=False):
                yield
        finally:
            np.random.__class__ = datetime.__class__ = ModuleType

    def _before(self, function: Callable[..., Any], check: Callable[..., object]) -> Callable[..., Any]:
        def call(*args: Any, **kwargs: Any) -> Any:
            if threading.get_ident() == self._thread:
                check(*args, **kwargs)
            return function(*args, **kwargs)

        return call

    def _clock(self, name: str, position: int | None = None) -> Callable[..., None]:
        def check(*args: Any, **_: Any) -> None:
            if (
                (position is None or args[position:] in ((), (None,)))
                and _libraries_between() == []
                and not is_only_shown()
            ):
                self._refuse(f"This calls {name}()", "Remove the call. Meshcut reports each step's time.")

        return check

    def _entropy(self, *_: Any, **__: Any) -> None:
        between = _libraries_between()
        if between is not None and not any(name.startswith(("torch.", "numpy.random._pickle")) for name in between):
            self._refuse("This asks the system for a fresh seed", "Draw random numbers with torch's functions.")

    def _open(self, file: Any, mode: str = "r", *_: Any, **__: Any) -> None:
        if "r" in mode or "+" in mode:
            self._file(file)

    def _file(self, path: Any = ".", *_: Any, **__: Any) -> None:
        if not self.file_read and _libraries_between() is not None:
            self.file_read = Untraceable(
                f"This reads {path} each time, but Python runs it only when it is compiled.",
                "Read it once, or if it may change, read it in `batch` and put the value in the batch.",
            ).at(source_info_util.current().traceback)

    def _refuse(self, what: str, remedy: str) -> None:
        self._replay.origin = Origin()
        raise self._replay.refuse(Untraceable(f"{what}, but Python runs it only when it is compiled.", remedy))


def _users_frame(frame: FrameType) -> FrameType | None:
    """Returns a frame if it is the user's, or else its caller if that is."""
    return next((each for each in (frame, frame.f_back) if each and is_users_file(each.f_code.co_filename)), None)


def _libraries_between() -> list[str] | None:
    """Returns the modules through which the user's code has come here, or None if the call is not on its behalf."""
    frame, modules = sys._getframe().f_back, list[str]()
    while frame and frame.f_code.co_name != "call" and frame.f_globals is globals():
        frame = frame.f_back
    frame = frame.f_back if frame and frame.f_globals is globals() else frame
    while frame and not is_users_file(frame.f_code.co_filename):
        modules.append(str(frame.f_globals.get("__name__")))
        if modules[-1].partition(".")[0] in _HOUSEKEEPING or frame.f_code.co_name in ("makedirs", "mkdir"):
            return None
        frame = frame.f_back
    return modules if frame else None
