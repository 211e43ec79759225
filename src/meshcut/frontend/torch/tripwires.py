"""Defines what stands in a variable while code runs that must not read it."""

import contextlib
from collections.abc import Iterator
from typing import Any

from meshcut.frontend.torch import callers, refusals
from meshcut.frontend.torch.refusals import Crossing

_ARITHMETIC = "add sub mul matmul truediv floordiv mod divmod pow lshift rshift and or xor"
_OTHER_USES = """bool int float complex index neg pos abs invert round trunc floor ceil eq ne lt le gt ge hash len iter
    next reversed contains getitem setitem delitem call enter bytes fspath"""


class Alarm:
    """Notes the first use of any of its tripwires, so that it counts even if the code catches the exception."""

    def __init__(self) -> None:
        self.is_armed = False
        self.path: str | None = None
        """The variable that was read."""
        self.lines: list[str] = []
        """The user's lines that read it."""

    @contextlib.contextmanager
    def armed(self) -> Iterator[None]:
        """Returns a context in which any use of a tripwire raises `Crossing`."""
        self.is_armed, self.path, self.lines = True, None, []
        try:
            yield
        finally:
            self.is_armed = False

    def ring(self, path: str) -> None:
        if self.is_armed:
            if self.path is None:
                self.path, self.lines = path, refusals.lines_of_the_job()
            raise Crossing(f"`{path}` cannot be read here.")


class Tripwire:
    """Rings an alarm when it is used in any way but to be shown. Only a test with `is` escapes it."""

    __slots__ = ("_alarm", "_path")

    def __init__(self, alarm: Alarm, path: str) -> None:
        self._alarm, self._path = alarm, path

    def _use(self, *_: Any, **__: Any) -> Any:
        self._alarm.ring(self._path)
        return NotImplemented

    def __getattr__(self, name: str) -> Any:
        self._use()
        raise AttributeError(name)

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        if callers.is_model_code():
            self._use()
        return Tripwire

    def __deepcopy__(self, memo: Any) -> "Tripwire":
        return self

    def __repr__(self) -> str:
        return format(self)

    def __format__(self, format_spec: str) -> str:
        if not callers.is_only_shown():
            self._use()
        return f"<{self._path}>"


for _name in (*_ARITHMETIC.split(), *(f"r{name}" for name in _ARITHMETIC.split()), *_OTHER_USES.split()):
    setattr(Tripwire, f"__{_name}__", Tripwire._use)
