"""Defines what stands in a variable while code runs that must not read it."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import torch

from meshcut.frontend.torch.symbolic import callers, refusals
from meshcut.frontend.torch.symbolic.refusals import Crossing

_ARITHMETIC = "add sub mul matmul truediv floordiv mod divmod pow lshift rshift and or xor"
_OTHER_USES = """int float complex index neg pos abs invert round trunc floor ceil eq ne lt le gt ge hash iter
    next reversed contains getitem setitem delitem call enter exit bytes fspath"""


class Alarm:
    """Notes the first use of any of its tripwires, so that it counts even if the code catches the exception."""

    def __init__(self, hears_all_threads: bool = False, tells_shapes: bool = False) -> None:
        self.tells_shapes = tells_shapes
        """Whether it guards only the elements of an array."""
        self._hears_all_threads, self._thread = hears_all_threads, 0
        self.lengths: dict[str, int] = {}
        """The length that code may find for a variable without ringing, since it has always had that one."""
        self.path: str | None = None
        """The variable that was read."""
        self.lines: list[str] = []
        """The user's lines that read it."""

    @contextlib.contextmanager
    def armed(self) -> Iterator[None]:
        """Returns a context in which any use of a tripwire raises `Crossing`."""
        self._thread, self.path, self.lines = threading.get_ident(), None, []
        try:
            yield
        finally:
            self._thread = 0

    def ring(self, path: str) -> None:
        if self._thread == threading.get_ident() or (self._thread and self._hears_all_threads):
            if self.path is None:
                self.path, self.lines = path, refusals.lines_of_the_job()
            raise Crossing(f"`{path}` cannot be read here.")


class Tripwire:
    """Rings an alarm when it is used in any way but to be shown. Only a test with `is` escapes it.

    For a thread that the alarm does not hear, such as one that prefetches, it acts as the object that it stands for.
    """

    __slots__ = ("_alarm", "_path", "_real")

    def __init__(self, alarm: Alarm, path: str, real: Any) -> None:
        self._alarm, self._path, self._real = alarm, path, real

    def ring(self) -> None:
        self._alarm.ring(self._path)

    def _use(self) -> Any:
        self.ring()
        return self._real

    def __getattr__(self, name: str) -> Any:
        is_free = name in ("shape", "ndim", "size", "dtype") and self._tells_shape()
        return getattr(self._real if is_free else self._use(), name)

    def _tells_shape(self) -> bool:
        return self._alarm.tells_shapes and isinstance(self._real, np.ndarray | torch.Tensor)

    def __setattr__(self, name: str, value: Any) -> None:
        if name in Tripwire.__slots__:
            object.__setattr__(self, name, value)
        else:
            setattr(self._use(), name, value)

    def __len__(self) -> int:
        if self._path in self._alarm.lengths and len(self._real) == self._alarm.lengths[self._path]:
            return len(self._real)
        return len(self._real if self._tells_shape() else self._use())

    def __bool__(self) -> bool:
        return bool(self._use())

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        return type(self._use()) if callers.is_model_code() else Tripwire

    def __deepcopy__(self, memo: Any) -> "Tripwire":
        return self

    def __repr__(self) -> str:
        return format(self)

    def __format__(self, format_spec: str) -> str:
        if not callers.is_only_shown():
            self._use()
        return f"<{self._path}>"


def _passed_on(name: str) -> Callable[..., Any]:
    return lambda self, *args, **kwargs: getattr(self._use(), name)(*args, **kwargs)


for _name in (*_ARITHMETIC.split(), *(f"r{name}" for name in _ARITHMETIC.split()), *_OTHER_USES.split()):
    setattr(Tripwire, f"__{_name}__", _passed_on(f"__{_name}__"))
