"""Makes a JAX job's `batch` function of a DataLoader or a Grain pipeline."""

import sys
from collections.abc import Mapping
from typing import Any

import jax
import ml_dtypes

from meshcut.data.adapters import eval_batches_of, is_map_style, is_stream, source_of_batches
from meshcut.data.feed import Feed
from meshcut.data.reading import Through
from meshcut.data.schedules import as_feed
from meshcut.errors import BadInput


def as_batch_function(given: Any, name: str = "batch") -> Any:
    """Returns a function whose batches hold no tensor of PyTorch's. Anything that is not data stays as it is."""
    if name == "eval_batch" and (of_loader := eval_batches_of(given)):
        return lambda step: _with_arrays(of_loader(step))
    function = given if callable(given) else as_feed(source_of_batches(given) or given)
    if not callable(function) and (is_map_style(given) or is_stream(given)):
        raise BadInput(
            f"The job's `{name}` is a {type(given).__name__}. Make it a function, or say how many of its examples make "
            "a batch, with meshcut.data.Feed(dataset, batch_size=N). If it yields whole batches, give Stream(dataset)."
        )
    if isinstance(function, Feed) and function.gives_tensors:
        return Through(function, lambda step: _with_arrays(function(step)))
    return function


def _with_arrays(batch: Any) -> Any:
    """Also makes a dict of any other mapping, such as a tokenizer's, since JAX does not open those."""
    torch = sys.modules["torch"]

    def convert(leaf: Any) -> Any:
        if isinstance(leaf, Mapping):
            return _with_arrays(dict(leaf))
        if not isinstance(leaf, torch.Tensor):
            return leaf
        if leaf.dtype == torch.bfloat16:
            return leaf.detach().view(torch.int16).numpy().view(ml_dtypes.bfloat16)
        return leaf.numpy(force=True)

    return jax.tree.map(convert, batch)
