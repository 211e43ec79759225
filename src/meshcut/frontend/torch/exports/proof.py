"""Compares a trained model with what its folder opens as: first the tensors, then the config and the operations."""

import json
import os
from collections.abc import Iterator
from functools import cache
from typing import Any

import jax
import numpy as np
import torch

from meshcut.frontend.torch.exports.opening import Opened
from meshcut.frontend.torch.exports.pairs import Pair, Pairing, Place, own_tensors
from meshcut.frontend.torch.exports.sameness import Elements, Sameness, is_copy
from meshcut.frontend.torch.exports.trained import Differs, Trained
from meshcut.frontend.torch.symbolic import values
from meshcut.frontend.torch.symbolic.recordings import calls_behind, is_input
from meshcut.frontend.torch.symbolic.tensors import TracedTensor, contents_of
from meshcut.frontend.torch.symbolic.values import Call, Value

_READERS_SETTINGS = {"dtype", "torch_dtype", "use_cache", "pad_token_id", "bos_token_id"}
_READERS_SETTINGS |= {"architectures", "transformers_version"}
"""A job may set these without making another model of its base. If one changes a result, the operations show it."""
_LAST_BITS = 1e-6


class Rounds(Differs):
    """A loader would round a tensor."""


def compare_tensors(trained: Trained, pairing: Pairing, opened: Opened) -> list[tuple[Pair, Place]]:
    """Raises Differs unless all weights would open with the run's values. Returns the places of the equal tensors.

    A tensor is equal if it has the run's value once it is cast to the run's dtype. A tensor that is no weight, such
    as a table of positions, may differ here, and a frozen weight may be missing. Its readers then differ.
    """
    part = pairing.pairs[0].trained
    weights = {id(x) for model in (part, opened.model) for x in model.state_dict(keep_vars=True).values()}
    unpaired = {id(tensor): name for name, tensor in part.named_parameters() if id(tensor) in trained.needed}
    unpaired |= {id(tensor): name for name, tensor in opened.model.named_parameters()}
    tensors, equal, errors = _Tensors(trained, opened), [], list[Differs]()
    with jax.core.eval_context(), opened.replay:
        for pair, place, ours, theirs in paired_tensors(pairing):
            unpaired.pop(id(ours), None)
            unpaired.pop(id(theirs), None)
            try:
                tensors.compare(pair.path + ".".join(map(str, place)), ours, theirs)
                equal.append((pair, place))
            except Differs as error:
                errors += [error] * (id(ours) in weights or id(theirs) in weights)
    for tensor, name in unpaired.items():
        raise Differs(f"it would lack {name}" if tensor in trained.names else f"it would also have {name}")
    if errors:
        raise min(errors, key=lambda error: isinstance(error, Rounds))
    return equal


def paired_tensors(pairing: Pairing) -> Iterator[tuple[Pair, Place, torch.Tensor, torch.Tensor]]:
    """Yields each place at which both models have a tensor, with the trained one and the opened one."""
    for pair in pairing.pairs:
        ours, theirs = own_tensors(pair.trained), own_tensors(pair.opened)
        yield from ((pair, place, tensor, theirs[place]) for place, tensor in ours.items() if place in theirs)


class _Tensors:
    """Compares tensors by where their elements come from: a leaf of the state, a published file, or a constant."""

    def __init__(self, trained: Trained, opened: Opened) -> None:
        self._trained, self._opened, self._stored = trained, opened, trained.stored | opened.stored
        self._state = {x.call: key[1] for key, x in trained.run.recorder.inputs.items() if key[0] == "state"}
        self._elements, self._real_path = Sameness(self._of_input), cache(os.path.realpath)

    def _of_input(self, call: Call) -> Elements | None:
        if array := self._opened.arrays.get(call):
            whole = jax.ShapeDtypeStruct(array.leaf_shape, call.arrays[0].dtype)
            return self._elements.source(array.leaf, whole).box(array.leaf_shape, array.box)
        if stored := self._stored.get(call):
            return self._elements.source((self._real_path(stored.path), stored.name), call.arrays[0])
        return None

    def compare(self, title: str, ours: torch.Tensor, theirs: torch.Tensor) -> None:
        """Raises Differs unless an opened tensor has the value of a trained one."""
        if ours.shape != theirs.shape:
            raise Differs(f"{title} would have the shape {list(theirs.shape)}, and not {list(ours.shape)}")
        if not (_has_value(ours) and _has_value(theirs)):
            raise Differs(f"{title} would not be loaded")
        name, got, now = self._trained.names.get(id(ours), ""), self._value(theirs), self._value(ours)
        if is_copy(got, now):  # A copy of the trained model stands for what the user's own code would build.
            return
        elements = self._elements(got).cast(now.dtype)
        as_leaf = self._elements.source(name, now) if name in self._trained.leaves else None
        if elements == as_leaf:
            return
        first = self._trained.unchanged.get(name) if as_leaf else self._first_value(now)
        if first and (elements == self._elements(first) or _are_equal_constants(first, got, is_table=not as_leaf)):
            return
        if as_leaf and elements.runs == as_leaf.runs:
            raise Rounds(f"{title} would be rounded")
        if not self._is_drawn(got):
            raise Differs(f"{title} would have other values")
        if not (first and self._is_drawn(first)) or id(ours) in self._trained.needed:  # No step reads any other.
            raise Differs(f"{title} would be drawn at random")

    def _first_value(self, value: Value) -> Value | None:
        """Returns the value of a tensor that is no leaf, if that is the same all through the run."""
        return None if any(call in self._state for call in calls_behind([value])) else value

    def _value(self, tensor: torch.Tensor) -> Value:
        return self._opened.replay.value(tensor)

    def _is_drawn(self, value: Value) -> bool:
        inputs = filter(is_input, calls_behind([value]))
        return any(jax.dtypes.issubdtype(call.arrays[0].dtype, jax.dtypes.prng_key) for call in inputs)


def _has_value(tensor: torch.Tensor) -> bool:
    if not isinstance(tensor, TracedTensor):
        return not tensor.is_meta and tensor.layout == torch.strided
    contents = contents_of(tensor)
    return contents is not None and not contents.refusal


def _are_equal_constants(wanted: Value, got: Value, is_table: bool) -> bool:
    """Computes two values if neither depends on a file or on the run, and compares them.

    A table of a model from outside `make` has PyTorch's last bits, and the recorded loader's has XLA's.
    """
    if not (wanted.is_known and got.is_known) or any(map(is_input, calls_behind([wanted, got]))):
        return False
    with np.errstate(all="ignore"):
        ours, theirs = values.contents(wanted), values.contents(got).astype(wanted.dtype)
        is_close = is_table and ours.dtype == np.float32 and np.allclose(theirs, ours, rtol=_LAST_BITS, atol=0)
        return is_close or ours.tobytes() == theirs.tobytes()


def compare_configs(trained: Any, opened: Any) -> None:
    """Raises Differs if a base has other settings than the published one, since one step shows only some of them."""
    ours, theirs = (dict(_settings(model)) for model in (trained, opened))
    for name in sorted(ours | theirs):
        if ours.get(name) != theirs.get(name):
            raise Differs(f"its {name} would be {theirs.get(name)}, and not {ours.get(name)}")


def _settings(model: Any) -> Iterator[tuple[str, Any]]:
    if not hasattr(type(model), "from_pretrained"):
        return
    config = getattr(model, "config", None)
    yield from _flattened(config.to_dict() if config is not None and hasattr(config, "to_dict") else config, "")
    ends = getattr(getattr(model, "generation_config", None), "eos_token_id", None)
    yield "end of text", sorted(np.ravel([] if ends is None else ends).tolist())


def _flattened(setting: Any, path: str) -> Iterator[tuple[str, Any]]:
    if not isinstance(setting, dict):
        yield path, json.dumps(setting, default=repr)
        return
    for name, item in setting.items():
        if not str(name).startswith("_") and name not in _READERS_SETTINGS and "drop" not in str(name):
            yield from _flattened(item, f"{path}.{name}".lstrip("."))
