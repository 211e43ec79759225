"""Remembers which tensors the user's code has put on an accelerator, since a move to or from there makes a copy.

Every tensor is really on the CPU, and says so. The mark is on its storage, and passes from operands to results.
"""

import contextlib
from collections.abc import Callable, Sequence
from typing import Any

import torch

_ACCELERATORS = ("cuda", "xpu", "mps", "xla", "hpu", "mtia")
MESH = torch.device("cpu")
"""What `device` gives for a marked tensor. It is told from the host by its identity, as in `y.to(x.device)`."""
_HOST = "cpu"
"""Python interns this word wherever code spells it out. A copy may be `x.device.type`, and so stand for any device."""
_MOVES = ("to", "cpu", "type_as")
_is_any_marked = False
"""Until one is, no call needs to be looked into."""


def is_accelerator(device: Any) -> bool:
    kind = type(device)
    return (
        device is MESH
        or kind is int
        or (kind in (str, torch.device) and str(device).partition(":")[0] in _ACCELERATORS)
    )


def placed(call: Callable[[Any, dict[str, Any]], Any], name: str, args: Any, kwargs: dict[str, Any]) -> Any:
    """Makes a call with the CPU in place of each accelerator, and marks the results that would be on one."""
    wanted = _destination(name, args, kwargs)
    if wanted:
        kwargs = kwargs | {"device": "cpu"} if "device" in kwargs else kwargs
        if name in ("to", "_parse_to"):
            args = tuple("cpu" if is_accelerator(arg) else arg for arg in args)
    result = call(args, kwargs)
    if name == "_parse_to":
        return (MESH, *result[1:]) if wanted else result
    if not (wanted or _is_any_marked):
        return result
    if type(result) is torch.device:
        return MESH if name == "__get__" and _is_marked(args[0]) else result
    if name in _MOVES and wanted is not None and wanted != _is_marked(args[0]) and result is args[0]:
        result = result.clone()
    if wanted is not False and (made := _storages([result])):
        given = _storages([*args, *kwargs.values()])
        if wanted or any(hasattr(storage, "is_on_mesh") for storage in given.values()):
            _mark([storage for key, storage in made.items() if key not in given])
    return result


def _destination(name: str, args: Any, kwargs: dict[str, Any]) -> bool | None:
    """Returns whether a call names an accelerator for its result, or None if it names no device."""
    if name == "cpu":
        return False
    others = args if name == "_parse_to" else args[1:] if name in _MOVES else ()
    for device in (kwargs.get("device"), *others[:1]):
        if isinstance(device, torch.Tensor):
            return _is_marked(device)
        if type(device) is str and device == _HOST and device is not _HOST:
            return None
        if type(device) in (int, str, torch.device):
            return is_accelerator(device)
    return None


def _is_marked(tensor: torch.Tensor) -> bool:
    return any(hasattr(storage, "is_on_mesh") for storage in _storages([tensor]).values())


def _mark(storages: Sequence[Any]) -> None:
    global _is_any_marked
    _is_any_marked = True
    for storage in storages:
        storage.is_on_mesh = True


def _storages(items: Sequence[Any]) -> dict[int, Any]:
    """Returns the storages of the tensors among some arguments, by their ids."""
    found: dict[int, Any] = {}
    for item in items:
        if isinstance(item, torch.Tensor):
            with contextlib.suppress(NotImplementedError):  # Sparse tensors, and those of torch.func, have none.
                storage = item.untyped_storage()
                found[id(storage)] = storage
        elif isinstance(item, list | tuple):
            found |= _storages(item)
    return found
