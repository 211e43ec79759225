"""Finds out what folder a model would be saved as, without any of its weights.

Each library saves in its own way: Transformers drops tied weights and splits fused experts, and PEFT keeps only the
adapter. So the model's own `save_pretrained` is run, on tensors without data, and each tensor that it would write is
traced back to the box of a leaf that it is a view of.
"""

import contextlib
import importlib.util
import inspect
import posixpath
import tempfile
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any, TypeVar
from unittest import mock

import numpy as np
import torch
from torch.overrides import TorchFunctionMode

from meshcut.errors import BadInput
from meshcut.frontend.torch import private, values
from meshcut.frontend.torch.adapters import bare_base, finding_renamed_weights, with_base_in
from meshcut.frontend.torch.dtypes import tensor_of
from meshcut.frontend.torch.patching import replaced
from meshcut.frontend.torch.preprocessing import read_files
from meshcut.frontend.torch.session import storage_id
from meshcut.frontend.torch.tensors import TracedTensor, contents_of
from meshcut.frontend.torch.views import Geometry
from meshcut.model_folder import FolderArray, ModelFolder, WeightsFile

T = TypeVar("T")
Preprocessing = Callable[[torch.nn.Module], dict[str, bytes]]
"""Returns the files of a model's tokenizer."""


class _NotAView(Exception):
    """A library would write a tensor that is no box of one leaf, such as a transposed one."""


class _WithoutCopies(TorchFunctionMode):
    """Keeps a tensor a view of its leaf, where a library would copy it in order to write it."""

    def __init__(self, leaves: "_Leaves") -> None:
        super().__init__()
        self._leaves = leaves

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if func == torch.Tensor.device.__get__ and isinstance(args[0], TracedTensor):
            return func(*args)
        args, kwargs = private.map_leaves(self._leaves.twin, (args, kwargs or {}))
        if func in (torch.Tensor.contiguous, torch.Tensor.clone, torch.Tensor.cpu):
            return args[0]
        if func is torch.nn.functional.embedding and args[0].flatten().tolist() == list(range(args[0].numel())):
            return args[1][: args[0].numel()].view(*args[0].shape, -1)  # PEFT saves a prompt by looking it up.
        return func(*args, **kwargs)


class _Leaves:
    """Gives each tensor of the state a twin on the meta device, and says of which leaf a view of a twin is part."""

    def __init__(self, names: Mapping[int, str]) -> None:
        self._names = names
        self._twins: dict[str, torch.Tensor] = {}

    def state_dict(self, module: torch.nn.Module) -> dict[str, torch.Tensor]:
        return {key: self.twin(x) for key, x in module.state_dict(keep_vars=True).items() if id(x) in self._names}

    def twin(self, x: Any) -> Any:
        """Returns a leaf's twin, the elements of a constant, or anything else as it is."""
        if not isinstance(x, torch.Tensor):
            return x
        if id(x) in self._names:
            return self._twins.setdefault(self._names[id(x)], torch.empty(x.shape, dtype=x.dtype, device="meta"))
        if (contents := contents_of(x)) and contents.value.is_known and contents.base == Geometry.of(x):
            return tensor_of(values.contents(contents.value))
        return x

    def locate(self, views: Mapping[str, torch.Tensor]) -> dict[str, FolderArray]:
        by_twin = {storage_id(twin): name for name, twin in self._twins.items()}
        found = {}
        for key, view in views.items():
            if (name := by_twin.get(storage_id(view))) is None or view.dtype != self._twins[name].dtype:
                raise _NotAView(f"{key} is computed from the weights")
            twin, dtype = self._twins[name], str(view.dtype).removeprefix("torch.")
            found[key] = FolderArray(name, tuple(twin.shape), _box(view, twin), tuple(view.shape), dtype)
        return found


def _box(view: torch.Tensor, whole: torch.Tensor) -> tuple[tuple[int, int], ...]:
    """Returns the box whose elements a view has in row-major order. That of `whole[2, 4:8]` is (2, 3), (4, 8)."""
    if view.numel() == whole.numel() and view.is_contiguous():
        return tuple((0, size) for size in whole.shape)
    sizes = {stride: size for size, stride in zip(view.shape, view.stride(), strict=True) if size > 1}
    if list(sizes) != [
        stride for size, stride in zip(whole.shape, whole.stride(), strict=True) if size > 1 and stride in sizes
    ]:
        raise _NotAView
    starts = np.unravel_index(int(view.storage_offset()), whole.shape)
    extents = [
        sizes.get(stride, 1) if size > 1 else 1 for size, stride in zip(whole.shape, whole.stride(), strict=True)
    ]
    if any(start + extent > size for start, extent, size in zip(starts, extents, whole.shape, strict=True)):
        raise _NotAView
    return tuple((int(start), int(start) + extent) for start, extent in zip(starts, extents, strict=True))


def describe_folder(
    model: torch.nn.Module, names: Mapping[int, str], needed: Mapping[int, str], preprocessing: Preprocessing
) -> ModelFolder:
    """Returns the folder for a model whose tensors have these leaf names, by `id`. It must have the `needed` ones."""
    folder = _laid_out(model, "", _Leaves(names), needed, preprocessing)
    if lacking := sorted(set(needed.values()) - folder.leaves):
        more = f" and {len(lacking) - 1} more" * (len(lacking) > 1)
        raise BadInput(f"The model would be saved without {lacking[0]}{more}, which the run trains or draws at random.")
    return folder


def tensors_in(module: torch.nn.Module) -> set[int]:
    """Returns the `id` of each tensor that a module or its submodules hold, also outside their `state_dict`."""
    return {id(x) for each in module.modules() for x in private.leaves(vars(each)) if isinstance(x, torch.Tensor)}


def _laid_out(
    model: torch.nn.Module, top: str, leaves: _Leaves, needed: Mapping[int, str], preprocessing: Preprocessing
) -> ModelFolder:
    """A single Hugging Face model that holds all that is needed gets the folder `top` itself.

    Otherwise each has a subfolder, and the other modules' `state_dict` goes to the top.
    """
    parts = dict(_savable_parts(model))
    whole = [part for part in parts.values() if needed.keys() <= tensors_in(part)]
    if len(whole) == 1:
        return _of_part(whole[0], top, leaves, needed, preprocessing)
    folder = ModelFolder({}, {} if parts else _below(top, preprocessing(model)))
    for name, part in parts.items():
        folder = _joined(folder, _of_part(part, posixpath.join(top, name), leaves, needed, preprocessing))
    prefixes = tuple(f"{name}." for name in parts)
    if others := {key: twin for key, twin in leaves.state_dict(model).items() if not key.startswith(prefixes)}:
        folder.weights.update(_below(top, {"model.safetensors": WeightsFile(leaves.locate(others))}))
    return folder


def _below(top: str, files: Mapping[str, T]) -> dict[str, T]:
    return {posixpath.join(top, name): file for name, file in files.items()}


def _joined(one: ModelFolder, other: ModelFolder) -> ModelFolder:
    return ModelFolder(one.weights | other.weights, one.files | other.files)


def _savable_parts(module: torch.nn.Module, name: str = "") -> Iterator[tuple[str, Any]]:
    if hasattr(type(module), "save_pretrained"):
        yield name, module
    else:
        for key, child in module.named_children():
            yield from _savable_parts(child, f"{name}.{key}".lstrip("."))


def _of_part(
    part: Any, top: str, leaves: _Leaves, needed: Mapping[int, str], preprocessing: Preprocessing
) -> ModelFolder:
    """Returns the files of a model that saves itself. An adapter that lacks needed weights gets its base beside it."""
    with contextlib.ExitStack() as stack:
        if ignored := getattr(part, "_keys_to_ignore_on_save", None):  # Marian lists a table that it may train.
            wanted = {key for key, tensor in part.state_dict(keep_vars=True).items() if id(tensor) in needed}
            stack.enter_context(mock.patch.object(part, "_keys_to_ignore_on_save", set(ignored) - wanted))
        if getattr(part, "_hf_peft_config_loaded", False):
            stack.enter_context(finding_renamed_weights(part))
        try:
            saved = _saved(part, leaves, save_original_format=True)
        except _NotAView:  # Transformers also loads the layout that its modules have in memory.
            saved = _saved(part, leaves, save_original_format=False)
    folder = ModelFolder(_below(top, saved.weights), _below(top, preprocessing(part) | saved.files))
    if hasattr(part, "peft_config"):
        held, beside = folder.leaves, posixpath.join(top, "base")
        with bare_base(part) as base:
            if lacking := {x: needed[x] for x in needed.keys() & tensors_in(base) if needed[x] not in held}:
                folder = ModelFolder(folder.weights, dict(with_base_in(beside, folder.files)))
                return _joined(folder, _laid_out(base, beside, leaves, lacking, lambda _: {}))
    return folder


def _saved(part: Any, leaves: _Leaves, **options: Any) -> ModelFolder:
    """Runs `save_pretrained`, and returns the files that it writes, with the weights only described."""
    import safetensors.torch

    state_dict, weights = leaves.state_dict(part), dict[str, WeightsFile]()

    def describe(tensors: Mapping[str, torch.Tensor], filename: Any, metadata: Any = None) -> None:
        name = Path(filename).relative_to(directory).as_posix()
        weights[name] = WeightsFile(leaves.locate(tensors), is_sharded=not Path(name).name.startswith("adapter"))

    accepted = inspect.signature(part.save_pretrained).parameters
    options = {name: value for name, value in (options | {"max_shard_size": 1 << 60}).items() if name in accepted}
    with tempfile.TemporaryDirectory() as directory, replaced({safetensors.torch.save_file: describe}):
        part.state_dict = lambda *_, **__: dict(state_dict)
        try:
            with _WithoutCopies(leaves), quiet_progress(), _with_sets_sorted(part):
                part.save_pretrained(directory, **options)
        finally:
            del part.state_dict
        return ModelFolder(weights, read_files(Path(directory)))


@contextlib.contextmanager
def _with_sets_sorted(part: Any) -> Iterator[None]:
    """PEFT would write its configs' sets in another order in each process, so each resume would store them again."""
    with contextlib.ExitStack() as stack:
        for config in getattr(part, "peft_config", {}).values():
            lists = {name: sorted(value) for name, value in vars(config).items() if isinstance(value, set)}
            stack.enter_context(mock.patch.dict(vars(config), lists))
        yield


@contextlib.contextmanager
def quiet_progress() -> Iterator[None]:
    """Hides Transformers' progress bars, which would tell of weights that are neither read nor written."""
    if not importlib.util.find_spec("transformers"):
        yield
        return
    from transformers.utils import logging as their_logging

    previous = their_logging.set_tqdm_hook(lambda make, args, kwargs: make(*args, **kwargs | {"disable": True}))
    try:
        yield
    finally:
        their_logging.set_tqdm_hook(previous)
