"""Takes an adapted model apart into its adapters and its base, for PEFT, Transformers and Diffusers."""

import contextlib
import json
from collections.abc import Callable, Container, Iterator
from pathlib import PurePosixPath
from typing import Any
from unittest import mock

import torch
from msgspec.structs import replace

from meshcut.job.model_folder import ADAPTER_CONFIG, ModelFolder, json_file

_MODEL_CLASSES = {"transformers": "PreTrainedModel", "diffusers": "ModelMixin", "peft": "PeftModel"}


def is_from(model: Any, library: str) -> bool:
    """Tells whether a module is one of a library's models, without importing that library."""
    kinds = ((kind.__module__.partition(".")[0], kind.__name__) for kind in type(model).__mro__)
    return (library, _MODEL_CLASSES[library]) in kinds


def is_peft_model(model: Any) -> bool:
    """Tells whether a module is PEFT's wrapper. Transformers and Diffusers put an adapter into the model itself."""
    return is_from(model, "peft")


def base_of(model: Any) -> Any:
    """Returns the model beneath PEFT's wrapper, which still has the adapter's layers."""
    return model.get_base_model() if is_peft_model(model) else model


def adapters_of(model: Any) -> dict[str, str]:
    """Returns the subfolder of each of a model's adapters. The active one comes first, and has the folder itself."""
    names = list(getattr(model, "peft_config", None) or ())
    if not names:
        return {}
    from peft.tuners.tuners_utils import BaseTunerLayer

    layers = (each for each in model.modules() if isinstance(each, BaseTunerLayer))
    active = next((name for layer in layers for name in layer.active_adapters), None)
    active = active or (model.active_adapter if is_peft_model(model) else names[0])
    return {active: ""} | {name: name for name in names if name != active}


@contextlib.contextmanager
def bare_base(adapted: Any) -> Iterator[torch.nn.Module]:
    """Yields the model beneath a PEFT model, with its own layers back in place of PEFT's."""
    from peft.tuners.tuners_utils import BaseTunerLayer
    from peft.utils.other import AuxiliaryTrainingWrapper

    def unwrap(module: torch.nn.Module) -> None:
        for name, child in list(module.named_children()):
            own = child.original_module if isinstance(child, AuxiliaryTrainingWrapper) else child
            own = own.get_base_layer() if isinstance(own, BaseTunerLayer) else own
            module.add_module(name, own)
            stack.callback(module.add_module, name, child)
            unwrap(own)

    base = base_of(adapted)
    with contextlib.ExitStack() as stack:
        stack.enter_context(mock.patch.dict(vars(base), _hf_peft_config_loaded=False))
        vars(base).pop("peft_config", None)
        unwrap(base)
        yield base


@contextlib.contextmanager
def saving_adapters(model: Any) -> Iterator[None]:
    """Returns a context in which an adapted model without data can be saved, and gives the same files each time."""
    with contextlib.ExitStack() as stack:
        for config in model.peft_config.values():  # PEFT would write its sets in another order in each process.
            lists = {name: sorted(value) for name, value in vars(config).items() if isinstance(value, set)}
            stack.enter_context(mock.patch.dict(vars(config), lists))
        if is_from(model, "transformers"):
            stack.enter_context(mock.patch.dict(vars(model), _hf_peft_config_loaded=True))
        yield


def with_active_on_top(model: Any, folder: ModelFolder) -> ModelFolder:
    """PEFT gives the folder itself to the adapter named "default", but a reader must find the active one there."""
    active = next(iter(adapters_of(model)))
    if not is_peft_model(model) or active == "default":
        return folder
    moved = folder.only(lambda path: "/" in path) | folder.inside(active)
    if "default" in model.peft_config:
        moved |= folder.only(lambda path: "/" not in path).below("default")
    return moved


def naming_base(folder: ModelFolder, name: str, revision: str | None) -> ModelFolder:
    """Returns a folder of adapters whose configs name this base."""
    return _with_configs(folder, lambda _: {"base_model_name_or_path": name, "revision": revision})


def with_base(folder: ModelFolder, base: ModelFolder) -> ModelFolder:
    """Returns a folder of adapters with their base in `base/`.

    As it loads, PEFT would repeat what it did to the base, such as PiSSA or the copying of layers.
    """

    def done_already(config: dict[str, Any]) -> dict[str, Any]:
        changes: dict[str, Any] = {"layer_replication": None} if config.get("layer_replication") else {}
        return changes | ({"init_lora_weights": True} if isinstance(config.get("init_lora_weights"), str) else {})

    return _with_configs(naming_base(folder, "./base", None), done_already) | base.below("base")


def without_wrappers(folder: ModelFolder, names: Container[str]) -> ModelFolder:
    """Returns a folder of adapters whose configs leave some wrappers' `names` out of the paths of their targets."""

    def renamed(config: dict[str, Any]) -> dict[str, Any]:
        if not isinstance(targets := config.get("target_modules"), list):
            return {}
        return {"target_modules": [".".join(x for x in path.split(".") if x not in names) for path in targets]}

    return _with_configs(folder, renamed)


def _with_configs(folder: ModelFolder, changes: Callable[[dict[str, Any]], dict[str, Any]]) -> ModelFolder:
    configs = {name: json.loads(x) for name, x in folder.files.items() if PurePosixPath(name).name == ADAPTER_CONFIG}
    return replace(folder, files=folder.files | {name: json_file(x | changes(x)) for name, x in configs.items()})
