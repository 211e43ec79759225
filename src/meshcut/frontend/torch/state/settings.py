"""Reads the settings that PyTorch keeps in C and that change what a step computes. They count as variables."""

import contextlib
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import torch

from meshcut.frontend.torch.state.changes import definition_of
from meshcut.frontend.torch.state.holders import Holder
from meshcut.frontend.torch.state.seeds import keeping_seeds
from meshcut.frontend.torch.symbolic import kernels
from meshcut.frontend.torch.symbolic.refusals import Crossing

_ACCESS: dict[str, tuple[Callable[[], Any], Callable[[Any], object]]] = {
    "grad mode": (torch.is_grad_enabled, torch.set_grad_enabled),
    "default dtype": (torch.get_default_dtype, torch.set_default_dtype),
    "use of TF32": (lambda: kernels.settings()[1:], lambda _: None),  # PyTorch forbids mixing its two ways to set this.
}
for _device in ("cpu", "cuda"):
    for _name in ("is_autocast_enabled", "get_autocast_dtype"):
        _setter = getattr(torch, "set_" + _name.partition("_")[2])
        _ACCESS[f"{_name}({_device!r})"] = partial(getattr(torch, _name), _device), partial(_setter, _device)


def _read() -> dict[str, Any]:
    return {name: get() for name, (get, _) in _ACCESS.items()}


def _write(settings: dict[str, Any]) -> None:
    for name, (get, put) in _ACCESS.items():
        if get() != settings[name]:
            put(settings[name])


SETTINGS = {"PyTorch's settings": Holder("{path}[{key}]", _read, _write, is_copy=True)}
"""The root that puts them in a snapshot."""


@contextlib.contextmanager
def keeping_settings(who: str, function: Any) -> Iterator[None]:
    """Returns a context for one of the host's functions, which is refused if it leaves a setting changed."""
    before = _read()
    with keeping_seeds():
        yield
    if changed := [name for name, value in _read().items() if value != before[name]]:
        _write(before)
        reason = f"The job's `{who}` changes PyTorch's {changed[0]}. The step is compiled once, and would not see that."
        remedy = "Set it in make() or in the step, or put it back before returning."
        raise Crossing("\n".join([reason, *definition_of(function), remedy]))
