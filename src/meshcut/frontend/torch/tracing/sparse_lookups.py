"""Gives a table with `sparse=True` a dense gradient, of which the compiler then computes only the looked-up rows.

SGD and Adagrad mean the same with either kind of gradient. Other code that asks which kind it has is refused.
"""

import sys
from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import partial
from typing import Any
from unittest import mock

import torch
from jax.extend import source_info_util

from meshcut.frontend.torch.symbolic import refusals

ASKING_FOR_KIND = {getattr(torch.Tensor, name).__get__ for name in ("is_sparse", "layout")}
_MODES = ("meshcut.", "torch.overrides", "torch.utils._device")
"""The modules whose frames may lie between a question and this module."""


class SparseLookups:
    """Knows the shapes of the tables that have asked for sparse gradients."""

    def __init__(self) -> None:
        self._shapes: set[torch.Size] = set()

    def made_dense(self, table: torch.Tensor, kwargs: dict[str, Any]) -> dict[str, Any]:
        """Returns the keywords with which to call `embedding` or `embedding_bag`."""
        if table.requires_grad:
            self._shapes.add(table.shape)
        return kwargs | {"sparse": False}

    def check_question(self, tensor: torch.Tensor) -> None:
        """Refuses to say that what may be a sparse gradient is dense, where that could change what the code does."""
        if not self._shapes or tensor.shape not in self._shapes or isinstance(tensor, torch.nn.Parameter):
            return
        frame: Any = sys._getframe()
        while (module := frame.f_globals.get("__name__", "")).startswith(_MODES):
            frame = frame.f_back
        if not module.startswith("torch.") or module == "torch.optim.sparse_adam":
            reason = "This asks whether the gradient of a table with sparse=True is sparse, but Meshcut keeps it dense."
            remedy = "Train that table with SGD or Adagrad, or pass sparse=False."
            raise refusals.Untraceable(reason, remedy).at(source_info_util.current().traceback)

    def with_lazy_adagrad(self) -> AbstractContextManager[Any]:
        """Returns a context in which Adagrad leaves such a table alone where it has no gradient, whatever its sums are.

        A sparse update does that too. The step then need not check the sums of the other rows (passes/row_updates).
        """
        module = sys.modules["torch.optim.adagrad"]
        return mock.patch.object(module, "adagrad", partial(self._lazily, module.adagrad))

    def _lazily(self, update: Callable[..., None], params: Any, grads: Any, *args: Any, **kwargs: Any) -> None:
        pairs = zip(params, grads, strict=True) if not kwargs.get("weight_decay") else ()
        tables = [(each, each.clone(), grad != 0) for each, grad in pairs if each.shape in self._shapes]
        update(params, grads, *args, **kwargs)
        for table, old, has_gradient in tables:
            table.copy_(torch.where(has_gradient, table, old))
