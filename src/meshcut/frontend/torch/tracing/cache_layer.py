"""Defines the cache of one attention layer while decoding. Importing this module imports Transformers."""

from typing import Any

import torch
from transformers.cache_utils import StaticLayer


class ByPosition(StaticLayer):
    """A cache of fixed length that is stored by position and then by head, as fused attention reads it.

    Transformers stores it by head, and all of it would then be transposed for each token.
    """

    def __init__(self, keys: torch.Tensor, values: torch.Tensor, size: int) -> None:
        """It begins with the prompt's `keys` and `values`, which are [row, head, position, feature]."""
        super().__init__(size)
        rest = (0, 0, 0, 0, 0, size - keys.size(2))
        self._stored = [torch.nn.functional.pad(each.transpose(1, 2).contiguous(), rest) for each in (keys, values)]
        self.batch_size, self.dtype, self.device, self.is_initialized = len(keys), keys.dtype, keys.device, True
        self.cumulative_length = torch.tensor(keys.size(2))
        del self.keys, self.values

    def __getattr__(self, name: str) -> torch.Tensor:
        if name not in ("keys", "values"):
            raise AttributeError(name)
        return self._stored[name == "values"].transpose(1, 2)

    def update(self, key_states: torch.Tensor, value_states: torch.Tensor, *_: Any, **__: Any) -> Any:
        positions = self.cumulative_length + torch.arange(key_states.size(2))
        for stored, new in zip(self._stored, (key_states, value_states), strict=True):
            stored.index_copy_(1, positions, new.transpose(1, 2))
        self.cumulative_length.add_(len(positions))
        return self.keys, self.values
