"""Stands in for the kernels of the fused optimizers, which compute in float32 and round each result once."""

import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any
from unittest import mock

import torch

_NARROW = (torch.bfloat16, torch.float16)


@contextmanager
def rounding_once() -> Iterator[None]:
    """Returns a context in which a fused optimizer runs the plain one's code, on widened copies of its tensors."""
    with ExitStack() as stack:
        for name in ("adam", "sgd", "adagrad"):
            module = sys.modules[f"torch.optim.{name}"]
            update = partial(_in_float32, module, f"_single_tensor_{name}")
            stack.enter_context(mock.patch.object(module, f"_fused_{name}", update))
        yield


def _in_float32(module: Any, name: str, *lists: list[Any], **settings: Any) -> None:
    """`lists` are the parameters, their gradients, and each part of the state. SGD adds its buffers to the last."""
    wide = [[x.float() if x is not None and x.dtype in _NARROW else x for x in tensors] for tensors in lists]
    getattr(module, name)(*wide, **settings)
    for tensors, updated in zip(lists[:1] + lists[2:], wide[:1] + wide[2:], strict=True):
        for at, new in enumerate(updated):
            if tensors[at] is None:
                tensors[at] = None if new is None else new.to(lists[0][at].dtype)
            elif tensors[at] is not new:
                tensors[at].copy_(new)
