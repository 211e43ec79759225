"""Decides what a step gets for those attributes of a batch's containers that begin with `_`, and are no arrays.

They do not travel. Some are a library's settings, which the step needs, and others differ in each batch and are never
read. So plain data that the recorded code names is compiled in, and each batch must have the same. The rest is
`Unsent`.
"""

import enum
from types import BuiltinFunctionType, CodeType, FunctionType
from typing import Any

import torch

from meshcut.errors import BadInput
from meshcut.frontend.torch import identity
from meshcut.frontend.torch.callers import is_model_code, is_only_shown
from meshcut.frontend.torch.objects_in_c import is_compiled
from meshcut.frontend.torch.refusals import lines_of_the_job

_ATOMS = (type(None), int, float, str, bytes, enum.Enum, torch.dtype, torch.device, type, BuiltinFunctionType)


class Unsent:
    """Stands in the step for a part of each batch that is no array, and so cannot travel. Any use is refused."""

    def __init__(self, name: str, value: Any = None) -> None:
        is_plain = value is None or (type(value) in (list, tuple, dict) and frozen(value) is not Unsent)
        keys = dict.keys(value) if issubclass(type(value), dict) and hasattr(type(value), "__getattr__") else ()
        self.__name, self.__names = name, frozenset((*dir(value), *keys))
        self.stands_for = Unsent if is_plain else type(value)
        if not is_plain:
            identity.stand_ins[id(self)] = self

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        return self.stands_for if is_model_code() else Unsent

    def __getattr__(self, name: str) -> Any:
        """Refuses what the real object has, so that `getattr` cannot fall back to a default."""
        if name.startswith(("__", "_Unsent")) or name not in self.__names:
            raise AttributeError(f'The batch\'s part that is no array has no attribute "{name}" in a compiled step.')
        return self._refuse()

    def _refuse(self, *_: Any) -> Any:
        reason = f'This uses the batch\'s "{self.__name}", but only arrays and numbers reach a compiled step.'
        raise BadInput("\n".join([reason, *lines_of_the_job(), "Turn it into numbers where the batch is made."]))

    __eq__ = __hash__ = __bool__ = __len__ = __iter__ = __getitem__ = __contains__ = _refuse
    __int__ = __float__ = __index__ = __add__ = __radd__ = __mul__ = __rmul__ = __truediv__ = __rtruediv__ = _refuse

    def __repr__(self) -> str:
        return f"<{self.__name}>" if is_only_shown() else str(self._refuse())


class PrivateAttributes:
    """Those of one batch function."""

    def __init__(self) -> None:
        self.named: set[str] = set()
        """All names in the recorded code, since a later batch may have an attribute that the first one lacks."""
        self._offered, self._is_recorded = set[str](), False
        self._seen: dict[int, CodeType] = {}

    def in_step(self, container: Any, path: str, name: str, value: Any) -> Any:
        """Returns what a recording gets. The first gets all plain data, since it shows what the code names."""
        self._offered.add(name)
        if not self._is_recorded and any(
            is_compiled(x) for kind in type(container).__mro__ for x in vars(kind).values()
        ):
            self.named.add(name)  # Nothing shows what such methods read.
        is_wanted = value is None or name in self.named or not self._is_recorded
        return _copied(value) if is_wanted and frozen(value) is not Unsent else Unsent(name, value)

    def note_call(self, code: CodeType) -> None:
        """Takes in the code of a function that the recording runs."""
        if id(code) not in self._seen:
            self._seen[id(code)] = code
            self.named.update(code.co_names, (each for each in code.co_consts if type(each) is str))

    def finish_recording(self) -> bool:
        """Tells whether the next recording will get less than this one."""
        was_first, self._is_recorded = not self._is_recorded, True
        return was_first and not self._offered <= self.named


def kept(container: Any, path: str, name: str, value: Any) -> Any:
    """Leaves an attribute as it is, for a copy that no recording gets."""
    return value


def hidden(container: Any, path: str, name: str, value: Any) -> Any:
    """Returns what stands for an attribute that nothing compares."""
    return None if value is None else Unsent(name, value)


def _copied(data: Any) -> Any:
    """Copies plain data, so that a recording cannot change batch 0. Unlike `deepcopy`, it keeps a sentinel."""
    if type(data) is dict:
        return {key: _copied(each) for key, each in data.items()}
    return type(data)(map(_copied, data)) if type(data) in (tuple, list, set) else data


def frozen(value: Any) -> Any:
    """Returns plain data in a form that can be compared and cannot change, and `Unsent` for anything else."""
    if issubclass(kind := type(value), _ATOMS) or kind is object or (kind is FunctionType and not value.__closure__):
        return kind, repr(value) if kind is float else value
    if kind not in (tuple, list, set, frozenset, dict, torch.Size):
        return Unsent
    parts = [*map(frozen, value.items() if kind is dict else value)]
    return Unsent if Unsent in parts else (kind, frozenset(parts) if kind in (set, frozenset) else tuple(parts))
