"""Lets an export hold an adapter's base too, where no file has that base as the run uses it."""

import contextlib
import json
from collections.abc import Callable, Container, Iterator, Mapping
from functools import cache
from pathlib import PurePosixPath
from typing import Any
from unittest import mock

import torch

from meshcut.model_folder import ADAPTER_CONFIG, is_in_base

_CHANGE_THE_BASE = ("pissa", "olora", "corda", "loftq", "lora_ga")
"""PEFT runs these initialisers again when it loads an adapter, but the saved base has been through them already."""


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

    base = adapted.get_base_model() if hasattr(type(adapted), "get_base_model") else adapted
    with contextlib.ExitStack() as stack:
        stack.enter_context(mock.patch.object(base, "_hf_peft_config_loaded", False, create=True))
        unwrap(base)
        yield base


def altered_in_bases(
    model: torch.nn.Module, files_of: Callable[[torch.Tensor], list[str] | None], unproved: Container[int]
) -> Iterator[int]:
    """Yields the `id` of each weight of an adapter's base that is `unproved`, or not as its own folder has it.

    `files_of` returns the files that `make` has copied a weight from, or None if it has computed the weight.
    """
    for adapted in (each for each in model.modules() if hasattr(type(each), "save_pretrained")):
        if hasattr(adapted, "peft_config"):
            redone = _changed_by_loading(adapted)
            with bare_base(adapted) as base:
                source = str(getattr(base, "name_or_path", None) or "")
                for tensor in base.state_dict(keep_vars=True).values():
                    files = files_of(tensor)
                    if id(tensor) in unproved or (
                        id(tensor) not in redone
                        if files is None
                        else not all(is_in_base(source, each) for each in files)
                    ):
                        yield id(tensor)


def _changed_by_loading(adapted: Any) -> set[int]:
    """Returns the weights of the base that PEFT works out again from the published ones, as for PiSSA."""
    if not any(getattr(each, "init_lora_weights", None) in ("pissa", "olora") for each in adapted.peft_config.values()):
        return set()
    return {id(x) for each in adapted.modules() if hasattr(each, "lora_A") for x in each.parameters()}


def finding_renamed_weights(model: Any) -> contextlib.AbstractContextManager[Any]:
    """Transformers looks up weights that have no data, to see which are tied. An adapter's are renamed by then."""
    return mock.patch.object(model, "get_parameter_or_buffer", cache(lambda name: object()))


def with_base_in(subfolder: str, files: Mapping[str, bytes]) -> Iterator[tuple[str, bytes]]:
    """Yields an adapter's files, whose configs name a subfolder of the export for their base."""
    for name, content in files.items():
        if PurePosixPath(name).name == ADAPTER_CONFIG:
            config = json.loads(content) | {"base_model_name_or_path": f"./{subfolder}", "revision": None}
            if str(config.get("init_lora_weights")).lower().startswith(_CHANGE_THE_BASE):
                config["init_lora_weights"] = True
            content = json.dumps(config, indent=2, sort_keys=True).encode()
        yield name, content
