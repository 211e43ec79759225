"""Pads a batch's rows of tokens up to the next of a job's `lengths`, so that a few programs serve all its batches."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import torch

from meshcut.errors import BadInput

TOKENS, LABELS = "input_ids", "labels"
_PER_TOKEN = (TOKENS, LABELS, "mask", "masks", "token_type_ids", "position_ids")


def require_lengths(lengths: Any) -> tuple[int, ...]:
    """Returns a job's lengths in order, or raises BadInput."""
    if not isinstance(lengths, Sequence) or not all(type(each) is int and each > 0 for each in lengths):
        raise BadInput(f"The job's `lengths` are {lengths!r}. List numbers of tokens, such as [128, 256, 512].")
    return tuple(sorted(lengths))


def per_token(leaves: Mapping[str, Any]) -> list[str]:
    """Returns the names of the leaves that are padded: each of `input_ids`, and its labels and masks."""
    matrices = {name: x for name, x in leaves.items() if isinstance(x, torch.Tensor | np.ndarray) and x.ndim == 2}
    tokens = {name.removesuffix(TOKENS): x.shape for name, x in matrices.items() if name.endswith(TOKENS)}

    def is_padded(name: str, leaf: Any) -> bool:
        is_beside_tokens = any(name.startswith(start) and leaf.shape == shape for start, shape in tokens.items())
        are_targets = name.endswith(LABELS) and "float" in str(leaf.dtype)  # Those have a column for each class.
        return name.endswith(_PER_TOKEN) and is_beside_tokens and not are_targets

    return [name for name, leaf in matrices.items() if is_padded(name, leaf)]


def filler_of(name: str) -> int:
    """Returns what a leaf is padded with. PyTorch's losses ignore a label of -100."""
    return -100 if name.endswith(LABELS) else 0


def padded_up(name: str, leaf: Any, lengths: Sequence[int]) -> Any:
    """Returns one of the leaves `per_token`, padded on the right. One that is longer than all lengths stays so."""
    more = next((each - leaf.shape[1] for each in lengths if each >= leaf.shape[1]), 0)
    if isinstance(leaf, np.ndarray):
        return np.pad(leaf, ((0, 0), (0, more)), constant_values=filler_of(name))
    return torch.nn.functional.pad(leaf, (0, more), value=filler_of(name))
