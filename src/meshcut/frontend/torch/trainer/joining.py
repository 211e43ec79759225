"""Says when the parts of a step that accumulates may be one batch, which is recorded once and spread over more devices.

That is so only for the losses listed here, which are certain to be the same for the union as for the parts.
"""

import contextlib
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any
from unittest import mock

import torch

from meshcut.errors import BadInput
from meshcut.frontend.torch.exports.adapters import base_of
from meshcut.frontend.torch.trainer.arguments import library_class
from meshcut.project.own_code import is_users_class

_OF_THE_LOSS = ("compute_loss", "_compute_loss", "training_step", "get_batch_samples", "_get_num_items_in_batch")
_COLLATORS = ("DataCollatorForLanguageModeling", "DataCollatorForPreference")
"""These of TRL's pad on the right, and mask what they add."""
_OF_WHOLE_BATCHES = {"aot", "aot_unpaired", "sft"}
"""The losses of DPO that are no mean over its pairs."""
_FIXED_POSITIONS = {"default", "linear", "yarn", "llama3"}
"""The kinds of rotary positions that do not depend on the longest row of a batch."""
_PADDING = {"input_ids": 0, "attention_mask": 0, "labels": -100}


def _treats_rows_alone(trainer: Any) -> bool:
    """Tells whether the loss is the library's own, and nothing in the model makes one row depend on another."""
    kind, config = library_class(trainer), getattr(trainer.model, "config", None)
    own = (
        getattr(getattr(trainer, name, None), "__func__", None) is getattr(kind, name, None) for name in _OF_THE_LOSS
    )
    if not (all(own) and hasattr(config, "get_text_config")) or trainer.compute_loss_func or trainer.label_smoother:
        return False
    assert config
    has_router = getattr(trainer, "aux_loss_enabled", False) or getattr(
        config.get_text_config(), "output_router_logits", 0
    )
    kinds = {type(each) for each in trainer.model.modules()}
    is_altered = "_loss_function" in vars(base_of(trainer.model)) or any(map(is_users_class, kinds))
    has_norm = any(issubclass(each, torch.nn.modules.batchnorm._BatchNorm) for each in kinds)
    sees_length = not _FIXED_POSITIONS.issuperset(re.findall(r"'(?:rope_)?type': '(\w+)'", repr(config.to_dict())))
    return not (sees_length or has_router or has_norm or is_altered or trainer.args.neftune_noise_alpha)


def may_join_examples(trainer: Any, collator: Any, are_even: Callable[[], bool]) -> bool:
    """Tells whether one of TRL's trainers may have all of a step's examples collated at once."""
    name, kind = library_class(trainer).__name__, type(collator)
    if not (kind.__module__.startswith("trl.") and kind.__name__ in _COLLATORS and _treats_rows_alone(trainer)):
        return False
    if name == "DPOTrainer":
        return _OF_WHOLE_BATCHES.isdisjoint(trainer.args.loss_type) and are_even()
    return name == "SFTTrainer" and trainer.model_accepts_loss_kwargs and not getattr(collator, "padding_free", False)


def may_join_rows(trainer: Any, sample: Callable[[], Any]) -> bool:
    """Tells whether a causal language model, whose loss is a sum over tokens, may get its parts `joined`."""
    counts_tokens = getattr(trainer, "_loss_shifts_labels", False) and trainer.model_accepts_loss_kwargs
    if not (counts_tokens and _treats_rows_alone(trainer) and library_class(trainer).__name__ == "Trainer"):
        return False
    if "forward" in vars(base_of(trainer.model)) or not getattr(trainer.model.config, "is_causal", True):
        return False
    part = sample()
    has_names = isinstance(part, Mapping) and {"input_ids", "labels"} <= part.keys() <= _PADDING.keys()
    return has_names and all(torch.is_tensor(each) and each.ndim == 2 for each in part.values())


def joined(parts: Sequence[Mapping[str, torch.Tensor]]) -> dict[str, torch.Tensor]:
    """Returns the rows of all parts, padded on the right to the longest."""
    length = max(part["input_ids"].shape[1] for part in parts)

    def padded(name: str, rows: torch.Tensor) -> torch.Tensor:
        return torch.nn.functional.pad(rows, (0, length - rows.shape[1]), value=_PADDING[name])

    return {name: torch.cat([padded(name, part[name]) for part in parts]) for name in parts[0]}


@contextlib.contextmanager
def requiring_count(trainer: Any) -> Iterator[None]:
    """Refuses a model that takes the count of a step's tokens and ignores it. Its loss is no sum over the parts."""
    model, counts = base_of(trainer.model), []
    loss_function = model.loss_function

    def noting(*args: Any, **kwargs: Any) -> Any:
        counts.append(kwargs.get("num_items_in_batch"))
        return loss_function(*args, **kwargs)

    with mock.patch.dict(vars(model), _loss_function=noting):
        yield
    if not counts or any(each is None for each in counts):
        raise BadInput(
            f"{type(model).__name__} ignores num_items_in_batch, so accumulation would multiply its loss. Set "
            "gradient_accumulation_steps to 1, and raise the batch size."
        )
