"""Metrics that are more than numbers: histograms, images and text, for JAX and PyTorch steps alike.

Each function reduces its argument on the mesh, so only a small array leaves the devices. As in combining.py, the result
is a plain dict with one key that starts with "#". In an event, the leaf "grads/#histogram" then becomes

    "grads": {"histogram": {"min": -0.3, "max": 0.2, "sum": 1.5, "sum_squares": 7.1, "counts": [2, 0, 11, ...]}}
"""

import base64
import math
import sys
import zlib
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np

from meshcut.errors import BadInput

HISTOGRAM, IMAGE, TEXT = "#histogram", "#image", "#text"
MOST_PIXELS = 256 * 256
MOST_TOKENS = 4096
MOST_BINS = 256

Decode = Callable[[list[int]], str]


def Histogram(values: Any, bins: int = 30) -> dict[str, Any]:
    """Reports how an array's finite values are spread over equal bins, from the least to the greatest."""
    xp, x = _as_floats(values)
    if not 1 <= bins <= MOST_BINS or 0 in x.shape:
        raise BadInput(f"A Histogram of shape {tuple(x.shape)} has {bins} bins. Give it values, and 1 to {MOST_BINS}.")
    is_finite = xp.isfinite(x)
    low, high = xp.where(is_finite, x, math.inf).min(), xp.where(is_finite, x, -math.inf).max()
    x = xp.where(is_finite, x, 0.0)
    width = xp.where(high > low, high / bins - low / bins, 1.0)
    place = xp.where(is_finite, xp.clip(xp.floor((x - low) / width), 0, bins - 1), -1.0)
    # One sum for each bin needs no array larger than the argument, and no integer that could overflow.
    counts = [xp.where(place == each, 1.0, 0.0).sum() for each in range(bins)]
    return {HISTOGRAM: xp.stack([low, high, x.sum(), (x * x).sum(), *counts])}


def Image(pixels: Any, low: float = 0.0, high: float = 1.0) -> dict[str, Any]:
    """Reports one image. It is grey, or has 1, 3 or 4 channels as its last or else its first dimension.

    Floats go from `low`, which is black, to `high`, and uint8 from 0 to 255. A large image keeps every nth pixel.
    """
    xp, x = _as_floats(pixels)
    if str(getattr(pixels, "dtype", "")).endswith("uint8"):
        low, high = 0.0, 255.0
    x = x[:, :, None] if x.ndim == 2 else x
    if x.ndim == 3 and x.shape[2] not in (1, 3, 4):
        x = xp.moveaxis(x, 0, 2)
    if x.ndim != 3 or x.shape[2] not in (1, 3, 4) or 0 in x.shape:
        raise BadInput(f"An Image has the shape {tuple(pixels.shape)}. Give one image, as (H, W) or (H, W, 3).")
    stride = math.ceil(math.sqrt(x.shape[0] * x.shape[1] / MOST_PIXELS))
    levels = xp.round(xp.clip(xp.nan_to_num((x[::stride, ::stride] - low) / (high - low)), 0, 1) * 255)
    return {IMAGE: levels.to(xp.uint8) if xp.__name__ == "torch" else levels.astype(xp.uint8)}


def Text(ids: Any) -> dict[str, Any]:
    """Reports a row of token ids, or several, as the text that the job's `decode` makes of them."""
    if getattr(ids, "ndim", 0) not in (1, 2) or "int" not in str(ids.dtype):
        raise BadInput("Text takes an array of token ids, with one or two dimensions. Pass it the ids, not a string.")
    rows = ids if ids.ndim == 2 else ids[None]
    return {TEXT: rows[: max(MOST_TOKENS // max(rows.shape[1], 1), 1), :MOST_TOKENS]}


def _as_floats(array: Any) -> tuple[Any, Any]:
    """Returns the array's library, and its values as float32 without a gradient."""
    if (torch := sys.modules.get("torch")) and isinstance(array, torch.Tensor):
        return torch, array.detach().float()
    import jax

    return jax.numpy, jax.lax.stop_gradient(jax.numpy.asarray(array).astype(np.float32))


def kind_of(leaf: str) -> str | None:
    """Returns the mark with which a metric's name ends, or None if it is plain numbers."""
    return mark if (mark := leaf.rpartition("/")[2]) in (HISTOGRAM, IMAGE, TEXT) else None


def to_event(leaf: str, array: np.ndarray) -> tuple[str, dict[str, Any]]:
    """Returns the name and the value that a marked leaf has in an event."""
    name, _, mark = leaf.rpartition("/")
    value: Any = {"ids": array.tolist()} if mark == TEXT else {}
    if mark == IMAGE:
        value = {"shape": array.shape, "pixels": base64.b64encode(zlib.compress(array.tobytes(), 1)).decode()}
    elif mark == HISTOGRAM:
        value = dict(zip(("min", "max", "sum", "sum_squares"), np.nan_to_num(array[:4]).tolist(), strict=True))
        value["counts"] = array[4:].astype(np.int64).tolist()
    return name or "value", {mark[1:]: value}


def pixels_of(image: Mapping[str, Any]) -> np.ndarray:
    """Returns an event's image as uint8, with its channels last."""
    return np.frombuffer(zlib.decompress(base64.b64decode(image["pixels"])), np.uint8).reshape(image["shape"])


def texts_of(metrics: Mapping[str, Any], decode: Decode | None) -> dict[str, list[str]]:
    """Returns the lines that each text among an event's metrics stands for. A failure of `decode` becomes its line."""

    def line(ids: list[int]) -> str:
        try:
            return str(decode([each for each in ids if each >= 0])) if decode else " ".join(map(str, ids))
        except Exception as error:
            return f"The job's decode raised {error!r}"

    texts = {name: value["text"] for name, value in metrics.items() if isinstance(value, dict) and "text" in value}
    return {name: list(map(line, text["ids"])) for name, text in texts.items()}
