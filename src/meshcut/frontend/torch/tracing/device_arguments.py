"""Lets an accelerator stand for the mesh in the calls that no function mode sees (devices.py has the others)."""

import contextlib
import importlib
import sys
from collections.abc import Iterator
from functools import cache
from typing import Any
from unittest import mock

import torch

from meshcut.frontend.torch.patching import stand_in
from meshcut.frontend.torch.state.placement import MESH

_LOADERS = {"transformers.modeling_utils": "PreTrainedModel", "diffusers.models.modeling_utils": "ModelMixin"}
_Generator = torch.Generator


@contextlib.contextmanager
def with_any_device_map() -> Iterator[None]:
    """Returns a context in which `from_pretrained` takes any `device_map`."""
    with contextlib.ExitStack() as stack:
        for module, name in _LOADERS.items():
            if f"{module.partition('.')[0]}.models" in sys.modules:
                kind = getattr(importlib.import_module(module), name)
                stack.enter_context(mock.patch.object(kind, "from_pretrained", _onto_the_mesh(kind.from_pretrained)))
        yield


def with_any_generator() -> contextlib.AbstractContextManager[Any]:
    """Returns a context in which `torch.Generator` takes any device."""
    return mock.patch.object(torch, "Generator", _generator_on_the_cpu())


@cache
def _generator_on_the_cpu() -> Any:
    kind = stand_in(_Generator, lambda device="cpu": _Generator())
    kind.__module__ = "torch"  # A generator is pickled as an instance of whatever `torch.Generator` is.
    return kind


def _onto_the_mesh(load: Any) -> Any:
    def from_pretrained(kind: type, /, *args: Any, device_map: Any = None, **kwargs: Any) -> Any:
        model = load.__func__(kind, *args, **kwargs)
        devices = device_map.values() if isinstance(device_map, dict) else [device_map]
        return model if all(str(device) in ("None", "cpu") for device in devices) else model.to(MESH)

    return classmethod(from_pretrained)
