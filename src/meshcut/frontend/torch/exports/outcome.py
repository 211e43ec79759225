"""Hashes what a folder's model computes, in a way that two processes can compare."""

import contextlib
import io
import pickle
import re
from collections.abc import Callable, Sequence
from functools import cache
from types import FunctionType
from typing import Any, NamedTuple
from unittest import mock

import jax
import numpy as np
import torch
import xxhash

from meshcut.frontend.torch import private
from meshcut.frontend.torch.exports.opening import Loader, Opened, open_draft, silence
from meshcut.frontend.torch.exports.operations import Way, results_of
from meshcut.frontend.torch.exports.pairs import Place, own_tensors
from meshcut.frontend.torch.exports.sameness import structure_of
from meshcut.frontend.torch.symbolic import tensors, values
from meshcut.frontend.torch.symbolic.dtypes import to_numpy
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.symbolic.recordings import calls_behind, constant_key, is_input, placeholder
from meshcut.frontend.torch.symbolic.values import Call, Routine, Value
from meshcut.frontend.torch.symbolic.views import Geometry
from meshcut.frontend.torch.tracing.replay import Replay
from meshcut.job.model_folder import ModelFolder


class Trial(NamedTuple):
    """A folder, and how the step would call the model that it opens as. No part of it belongs to a recording."""

    folder: ModelFolder
    loader: bytes
    uses: bytes
    """The path of a module and its `Use`, for each of the step's calls."""
    way: Way
    dtypes: dict[tuple[str, Place], torch.dtype]
    """The trained tensors' dtypes, to which a reader casts the model."""
    code: list[Any]
    """The classes and functions that the two pickles refer to."""
    translations: dict[str, FunctionType]
    """Those that the user has registered."""


class Outcome(NamedTuple):
    results: list[int]
    """A hash of each result, which covers all the calls and arrays behind it."""
    calls: dict[int, Call]
    """Each of those calls by its hash, the earliest first."""


class _Tensor(NamedTuple):
    shape: tuple[int, ...]
    dtype: torch.dtype
    elements: np.ndarray | None
    is_number: bool
    is_parameter: bool


def pickled(thing: Any, code: list[Any], elements_of: Callable[[torch.Tensor], np.ndarray | None]) -> bytes:
    """Pickles an object without its tensors' data, apart from `elements_of`. Its classes and functions join `code`."""
    places, seen = {id(each): at for at, each in enumerate(code)}, dict[int, Any]()

    class Pickler(pickle.Pickler):
        def persistent_id(self, part: Any) -> Any:
            if isinstance(part, type | FunctionType):
                if id(part) not in places:
                    places[id(part)] = len(code)
                    code.append(part)
                return places[id(part)]
            if not isinstance(part, torch.Tensor | Number):
                return None
            if id(part) not in seen:
                x = part.tensor if isinstance(part, Number) else part
                form = _Tensor(
                    tuple(x.shape), x.dtype, elements_of(x), x is not part, isinstance(x, torch.nn.Parameter)
                )
                seen[id(part)] = pickle.dumps((len(seen), form)), part
            return seen[id(part)][0]

    Pickler(file := io.BytesIO()).dump(thing)
    return file.getvalue()


def _unpickled(data: bytes, code: Sequence[Any], replay: Replay, names: dict[Call, Any], title: str) -> Any:
    @cache
    def tensor(saved: bytes) -> Any:
        number, form = pickle.loads(saved)
        value = (
            placeholder(form.shape, to_numpy(form.dtype)) if form.elements is None else values.constant(form.elements)
        )
        names[value.call] = title, number
        made = replay.bind(tensors.empty(Geometry.contiguous(form.shape, form.dtype)), value)
        return Number(made) if form.is_number else torch.nn.Parameter(made, False) if form.is_parameter else made

    class Unpickler(pickle.Unpickler):
        def persistent_load(self, key: Any) -> Any:
            return code[key] if isinstance(key, int) else tensor(key)

    return Unpickler(io.BytesIO(data)).load()


def outcome_of(trial: Trial) -> Outcome:
    """Opens the folder with this process's libraries, and records the step's calls of that model."""
    names: dict[Call, Any] = {}

    def load(replay: Replay) -> Loader:
        return lambda top: _unpickled(trial.loader, trial.code, replay, names, "base")(top)

    with _as_for_a_reader():
        opened = open_draft(trial.folder, load)
        results = list[Value]()
        with jax.core.eval_context(), opened.replay as replay, silence():
            _cast(opened.model, trial)
            for path, use in _unpickled(trial.uses, trial.code, replay, names, "argument"):
                found = results_of(replay, opened.model.get_submodule(path), use, trial.way)
                results += [found[name] for name in sorted(found)]
    hashes: dict[Call, int] = {}
    for call in calls_behind(results):
        operands = [(hashes[each.call], each.index) for each in call.operands]
        hashes[call] = _hash((_hash_of_code(call.routine), operands) if call.routine else _name(call, opened, names))
    return Outcome([_hash((hashes[x.call], x.index)) for x in results], {x: call for call, x in hashes.items()})


def _as_for_a_reader() -> contextlib.ExitStack:
    """Returns a context without the settings that a reader chooses for itself."""
    stack = contextlib.ExitStack()
    stack.enter_context(mock.patch.object(private, "float32_precisions", lambda: ("none", "none")))
    stack.callback(torch.set_default_dtype, torch.get_default_dtype())
    torch.set_default_dtype(torch.float32)
    return stack


def _cast(model: torch.nn.Module, trial: Trial) -> None:
    for path, module in model.named_modules():
        module.training = trial.way.is_training
        for place, tensor in own_tensors(module).items():
            if (dtype := trial.dtypes.get((path, place), tensor.dtype)) != tensor.dtype:
                tensor.data = tensor.data.to(dtype)


def _name(call: Call, opened: Opened, names: dict[Call, Any]) -> Any:
    like = call.arrays[0]
    if not is_input(call):
        return constant_key(like)
    return opened.arrays.get(call) or opened.stored.get(call) or names.get(call), like.shape, like.dtype


@cache
def _hash_of_code(routine: Routine) -> int:
    return _hash(re.sub(r" at 0x\w+", "", repr(structure_of(routine.jaxpr))))


def _hash(thing: Any) -> int:
    return xxhash.xxh3_128_intdigest(repr(thing).encode())
