"""Remembers which tensors the user's code has put on an accelerator, since a move to or from there makes a copy.

Every tensor is really on the CPU, and says so. The mark is on its storage, and passes from operands to results.
"""

import re
from collections.abc import Callable, Sequence
from typing import Any

import torch

from meshcut.frontend.torch.state.heap import Snapshot
from meshcut.frontend.torch.symbolic import callers, refusals, tensors

_ACCELERATORS = ("cuda", "xpu", "mps", "xla", "hpu", "mtia")
MESH = torch.device("cpu")
"""What `device` gives for a marked tensor. It is told from the host by its identity, as in `y.to(x.device)`."""
_UNSURE = torch.device("cpu")
"""The same for a tensor that was moved to a computed "cpu". That may be `x.device.type`, and stand for any device."""
_HOST = torch.device("cpu")
_names_of_the_host = {id("cpu"): "cpu"}
"""The copies of this word that no tensor's device has given. Python interns it wherever code spells it out."""
_TEXT_OF_A_DEVICE = re.compile(r"\.device\.type\b|str\(.*\.device\)|\.device}")
_MOVES = ("to", "cpu", "type", "type_as", "as_tensor", "asarray")
_NAME_A_DEVICE = frozenset({*_MOVES, "_parse_to", "device"})
_is_any_marked = False
"""Until one is, no call needs to be looked into."""
_running: list[tuple[torch.device | None, Any, dict[str, Any]]] = []
"""The destination and the arguments of each function that has been called and has not yet returned."""


def is_accelerator(device: Any) -> bool:
    kind = type(device)
    return (
        device is MESH
        or kind is int
        or (kind in (str, torch.device) and str(device).partition(":")[0] in _ACCELERATORS)
    )


def note_names_of_the_host(unused: Snapshot) -> None:
    """Notes each "cpu" that a job holds before it has run, as from its arguments or a config."""
    texts = (x for group in unused.groups() for x in group.contents.values() if type(x) is str)
    _names_of_the_host.update((id(text), text) for text in texts if text == "cpu")


def placed(call: Callable[[Any, dict[str, Any]], Any], name: str, args: Any, kwargs: dict[str, Any]) -> Any:
    """Makes a call with the CPU in place of each accelerator, and marks the results that would be on one."""
    wanted = _destination(name, args, kwargs)
    if wanted is MESH:
        kwargs = kwargs | {"device": "cpu"} if "device" in kwargs else kwargs
        if name in ("to", "_parse_to"):
            args = tuple("cpu" if is_accelerator(arg) else arg for arg in args)
        elif name == "type":
            args = args[0], _name_of_type(args[1]).replace(".cuda", "")
    _running.append((wanted, args, kwargs))
    try:
        result = call(args, kwargs)
    finally:
        _running.pop()
    if name == "_parse_to":
        return (MESH, *result[1:]) if wanted is MESH else result
    if not (wanted is MESH or _is_any_marked):
        return result
    if type(result) is torch.device:
        place = _place_of(args[0]) if name == "__get__" else wanted
        return place if place == result and place is not _HOST else result
    if name in _MOVES and wanted is not None and args and result is args[0]:
        result = _moved(result, wanted)
    if wanted is not _HOST and (made := _storages([result])):
        given = _storages([*args, *kwargs.values()])
        places = [getattr(storage, "place", _HOST) for storage in given.values()]
        if wanted is not MESH and all(each is _HOST for each in places):
            return result
        place = wanted or (MESH if any(each is MESH for each in places) else _UNSURE)
        _mark([storage for key, storage in made.items() if key not in given], place)
    return result


def is_for_accelerator() -> bool:
    """Tells whether the function that is running would make its result on an accelerator."""
    wanted, args, kwargs = _running[-1] if _running else (_HOST, (), {})
    if wanted is not None:
        return wanted is MESH
    return any(getattr(each, "place", _HOST) is MESH for each in _storages([*args, *kwargs.values()]).values())


def _moved(tensor: torch.Tensor, wanted: torch.device) -> torch.Tensor:
    if (place := _place_of(tensor)) is wanted or (place is _HOST and wanted is _UNSURE):
        return tensor
    copy = tensor.clone()
    if place is _UNSURE or wanted is _UNSURE:
        tensors.entangle(tensor, copy, refusals.move_to_an_unsure_device())
    return copy


def _destination(name: str, args: Any, kwargs: dict[str, Any]) -> torch.device | None:
    """Returns the place that a call names for its result, or None if it names none."""
    if name == "cpu":
        return _HOST
    if name == "type":
        kind = _name_of_type(args[1]) if args[1:] else ""
        return MESH if ".cuda." in kind else _HOST if kind.endswith("Tensor") and type(args[1]) is not str else None
    if name not in _NAME_A_DEVICE and "device" not in kwargs:
        return None
    others = args if name in ("_parse_to", "device") else args[1:] if name in _MOVES else ()
    for device in (kwargs.get("device"), *others[:1]):
        if isinstance(device, torch.Tensor):
            return _place_of(device)
        if type(device) is str and device == "cpu" and id(device) not in _names_of_the_host:
            return None if name != "device" and _TEXT_OF_A_DEVICE.search(callers.calling_line()) else _UNSURE
        if type(device) in (int, str, torch.device):
            return MESH if is_accelerator(device) else _UNSURE if device is _UNSURE else _HOST
    return None


def _name_of_type(kind: Any) -> str:
    return f"{kind.__module__}.{kind.__name__}" if isinstance(kind, type) else str(kind)


def _place_of(tensor: torch.Tensor) -> torch.device:
    return next((getattr(storage, "place", _HOST) for storage in _storages([tensor]).values()), _HOST)


def _mark(storages: Sequence[Any], place: torch.device) -> None:
    global _is_any_marked
    _is_any_marked = True
    for storage in storages:
        storage.place = place


def _storages(items: Sequence[Any]) -> dict[int, Any]:
    """Returns the storages of the tensors among some arguments, by their ids."""
    found: dict[int, Any] = {}
    for item in items:
        if isinstance(item, torch.Tensor):
            try:
                storage = item.untyped_storage()
            except NotImplementedError:  # Sparse tensors, and those of torch.func, have none.
                continue
            found[id(storage)] = storage
        elif isinstance(item, list | tuple):
            found |= _storages(item)
    return found
