"""Finds out what folder a model would be saved as, without any of its weights.

Each library saves in its own way: Transformers drops tied weights and splits fused experts, and PEFT keeps only the
adapter. So the model's own `save_pretrained` is run, on tensors without data, and each tensor that it would write is
traced back to the box of a leaf that it is a view of.
"""

import contextlib
import enum
import inspect
import tempfile
from collections.abc import Container, Iterator, Mapping
from functools import cache
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import torch
from torch.overrides import TorchFunctionMode

from meshcut.frontend.torch import private
from meshcut.frontend.torch.exports.adapters import adapters_of, is_from, saving_adapters
from meshcut.frontend.torch.exports.preprocessing import read_files
from meshcut.frontend.torch.patching import replaced
from meshcut.frontend.torch.symbolic import values
from meshcut.frontend.torch.symbolic.dtypes import tensor_of
from meshcut.frontend.torch.symbolic.tensors import TracedTensor, contents_of
from meshcut.frontend.torch.symbolic.views import Geometry
from meshcut.frontend.torch.tracing.loading import quiet_progress
from meshcut.frontend.torch.tracing.session import storage_id
from meshcut.job.model_folder import FolderArray, ModelFolder, WeightsFile


class Layout(enum.Enum):
    """How a folder's arrays relate to the model's tensors. Transformers loads all three."""

    PUBLISHED = enum.auto()
    """As the model's makers publish them, such as one for each expert."""
    HELD = enum.auto()
    """As the modules hold them."""
    REPEATED = enum.auto()
    """The same, with a copy of a shared tensor under each of its names."""


class NotAView(Exception):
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
        self._copies: list[tuple[str, torch.Tensor]] = []

    def state_dict(self, module: torch.nn.Module) -> dict[str, torch.Tensor]:
        return {key: self.twin(x) for key, x in module.state_dict(keep_vars=True).items() if id(x) in self._names}

    def unshared_state_dict(self, module: torch.nn.Module) -> dict[str, torch.Tensor]:
        """Returns a `state_dict` in which each key has a twin of its own."""
        names = {key: self._names.get(id(x), "") for key, x in module.state_dict(keep_vars=True).items()}
        copies = {key: torch.empty_like(twin) for key, twin in self.state_dict(module).items()}
        self._copies += [(names[key], copy) for key, copy in copies.items()]
        return copies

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
        by_twin = {storage_id(twin): name for name, twin in (*self._twins.items(), *self._copies)}
        found = {}
        for key, view in views.items():
            if (name := by_twin.get(storage_id(view))) is None or view.dtype != self._twins[name].dtype:
                raise NotAView(f"{key} is computed from the weights")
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
        raise NotAView
    starts = np.unravel_index(int(view.storage_offset()), whole.shape)
    extents = [
        sizes.get(stride, 1) if size > 1 else 1 for size, stride in zip(whole.shape, whole.stride(), strict=True)
    ]
    if any(start + extent > size for start, extent, size in zip(starts, extents, whole.shape, strict=True)):
        raise NotAView
    return tuple((int(start), int(start) + extent) for start, extent in zip(starts, extents, strict=True))


def state_dict_file(
    model: torch.nn.Module, names: Mapping[int, str], left_out: tuple[str, ...]
) -> dict[str, WeightsFile]:
    """Returns a file with a module's `state_dict` but for the keys with some prefixes, unless that is empty."""
    leaves = _Leaves(names)
    tensors = {key: twin for key, twin in leaves.state_dict(model).items() if not key.startswith(left_out)}
    return {"model.safetensors": WeightsFile(leaves.locate(tensors))} if tensors else {}


def saved_folder(model: Any, names: Mapping[int, str], needed: Container[int], layout: Layout) -> ModelFolder:
    """Runs `save_pretrained`, and returns the files that it writes, with the weights only described.

    `names` has the leaf of each tensor, by `id`. The `needed` tensors are saved even if their class would skip them.
    """
    import safetensors.torch

    leaves, weights = _Leaves(names), dict[str, WeightsFile]()
    is_adapted = bool(adapters_of(model))
    state_dict = leaves.unshared_state_dict(model) if layout is Layout.REPEATED else leaves.state_dict(model)
    accepted = inspect.signature(model.save_pretrained).parameters
    options = {"save_original_format": layout is Layout.PUBLISHED, "max_shard_size": 1 << 60}
    is_sharded = "max_shard_size" in accepted and not is_adapted

    def describe(tensors: Mapping[str, torch.Tensor], filename: Any, metadata: Any = None) -> None:
        own = {key: text for key, text in (metadata or {}).items() if key != "format"}
        weights[Path(filename).relative_to(directory).as_posix()] = WeightsFile(leaves.locate(tensors), is_sharded, own)

    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        stack.enter_context(replaced({safetensors.torch.save_file: describe}))
        stack.enter_context(_saving_all(model, needed, is_adapted or layout is Layout.REPEATED))
        stack.enter_context(saving_adapters(model) if is_adapted else contextlib.nullcontext())
        stack.enter_context(mock.patch.dict(vars(model), state_dict=lambda *_, **__: dict(state_dict)))
        with _WithoutCopies(leaves), quiet_progress():
            if is_adapted and is_from(model, "diffusers"):
                stack.enter_context(mock.patch.dict(vars(model), to=lambda **_: model))
                model.save_lora_adapter(directory, next(iter(adapters_of(model))))
            else:
                model.save_pretrained(directory, **{name: each for name, each in options.items() if name in accepted})
        return ModelFolder(weights, read_files(Path(directory)))


@contextlib.contextmanager
def _saving_all(model: Any, needed: Container[int], has_no_ties: bool) -> Iterator[None]:
    """Returns a context in which a model of Transformers saves all `needed` tensors, and keeps its config."""
    with contextlib.ExitStack() as stack:
        if is_from(model, "transformers"):
            stack.enter_context(mock.patch.dict(vars(model.config)))  # Saving notes the dtype and the class there.
            wanted = {key for key, tensor in model.state_dict(keep_vars=True).items() if id(tensor) in needed}
            ignored = set(model._keys_to_ignore_on_save or ()) - wanted  # Marian lists a table that it may train.
            stack.enter_context(mock.patch.dict(vars(model), _keys_to_ignore_on_save=ignored))
            if has_no_ties:  # It looks up weights that have no data by their names, to see which are tied.
                stack.enter_context(mock.patch.dict(vars(model), get_parameter_or_buffer=cache(lambda name: object())))
        yield
