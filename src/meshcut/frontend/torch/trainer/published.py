"""Lets the workers read from a model's files the weights that a trainer has loaded into memory.

A real tensor would be a constant of the program, which every worker holds whole. So the model is loaded again, with no
data, and each tensor that would have the very same elements begins from the files'. adoption.py does the rest.
"""

import contextlib
import copy
import os
from collections.abc import Hashable, Iterator
from typing import Any

import torch

from meshcut.frontend.torch import private
from meshcut.frontend.torch.exports.adapters import bare_base, is_from, is_peft_model
from meshcut.frontend.torch.exports.opening import loader_of, silence
from meshcut.frontend.torch.state.holders import hash_of_bytes
from meshcut.frontend.torch.symbolic import values
from meshcut.frontend.torch.symbolic.dtypes import array_of
from meshcut.frontend.torch.symbolic.recordings import calls_behind, is_input
from meshcut.frontend.torch.symbolic.tensors import TracedTensor, contents_of
from meshcut.frontend.torch.symbolic.views import Geometry
from meshcut.frontend.torch.tracing.adoption import FIRST_VALUES


class PublishedWeights:
    """Finds the tensors that are as their files have them. `make` may be recorded twice, and each is read only once."""

    def __init__(self) -> None:
        self._are_equal: dict[tuple[int, Hashable], bool] = {}

    def offer_first_values(self, model: torch.nn.Module) -> None:
        """In a recording, says which of a model's real tensors can begin from its files."""
        for published in _published_models(model) if isinstance(torch.empty(()), TracedTensor) else ():
            with bare_base(published) if is_peft_model(published) else contextlib.nullcontext(published) as base:
                own = {
                    name: x for name, x in base.state_dict(keep_vars=True).items() if not isinstance(x, TracedTensor)
                }
                again = _loaded_again(base) if own else {}
            for name, real in own.items():
                if name in again and self._is_equal(again[name], real):
                    FIRST_VALUES[real] = again[name]

    def _is_equal(self, twin: torch.Tensor, real: torch.Tensor) -> bool:
        with private.without_modes(), private.without_function_modes():
            elements = array_of(real.detach().cpu())
        key = id(real), hash_of_bytes(elements)
        if key not in self._are_equal:
            self._are_equal[key] = (twin.shape, twin.dtype) == (real.shape, real.dtype) and _hash_of(twin) == key[1]
        return self._are_equal[key]


def _published_models(module: torch.nn.Module) -> Iterator[Any]:
    if is_from(module, "transformers") or is_peft_model(module):
        yield module
    else:
        for child in module.children():
            yield from _published_models(child)


def _loaded_again(base: Any) -> dict[str, torch.Tensor]:
    if not (is_from(base, "transformers") and base.name_or_path):
        return {}
    revision = None if os.path.isdir(base.name_or_path) else getattr(base.config, "_commit_hash", None)
    options = {"config": copy.deepcopy(base.config), "revision": revision, "ignore_mismatched_sizes": True}
    with contextlib.suppress(OSError), silence():  # Its files are gone, or were never there.
        return dict(loader_of(base, base.dtype)(base.name_or_path, **options).state_dict(keep_vars=True))
    return {}


def _hash_of(twin: torch.Tensor) -> Hashable:
    """Reads a tensor if only files feed it, and keeps nothing of it."""
    contents = contents_of(twin)
    if not (contents and contents.value.is_known and contents.base == Geometry.of(twin)):
        return None
    if not any(map(is_input, calls_behind([contents.value]))):
        return None
    found = hash_of_bytes(values.contents(contents.value))
    if contents.value.call.routine:
        contents.value.call.contents = None
    return found
