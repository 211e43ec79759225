"""Makes the rows of a language model's batch, which mark where each document lies.

documents   a b c | d e | f g ...
inputs      a b c   d e   f
targets     b c d   e f   g
segments    1 1 1   2 2   3
positions   0 1 2   0 1   0
"""

from collections.abc import Mapping
from typing import Any

import numpy as np

from meshcut.errors import DataFault

_FORMS = 'Give each as a list or an array of token ids, or as a dict that has those under "input_ids".'


def rows_of(tokens: np.ndarray, starts: np.ndarray, labels: np.ndarray | None = None) -> dict[str, np.ndarray]:
    """Returns the leaves of rows whose tokens, along the last dimension, include the last target.

    `starts` is true where a document begins. The first token of a row always begins a segment.
    """
    starts = starts[..., :-1].copy()
    starts[..., 0] = True
    columns = np.arange(starts.shape[-1], dtype=np.int32)
    return {
        "inputs": tokens[..., :-1].astype(np.int32),
        "targets": (tokens if labels is None else labels)[..., 1:].astype(np.int32),
        "segments": np.cumsum(starts, axis=-1, dtype=np.int32),
        "positions": columns - np.maximum.accumulate(columns * starts, axis=-1),
    }


def blank_row(length: int) -> dict[str, np.ndarray]:
    """Returns a row that has only the right shapes."""
    return rows_of(np.zeros(length + 1, np.int32), np.zeros(length + 1, bool))


def tokens_of(document: Any, name: str) -> np.ndarray:
    """Returns int32[2, n]: a document's tokens, and its "labels" or else its tokens again."""
    if isinstance(document, Mapping) and "input_ids" not in document:
        raise DataFault(f'A document of "{name}" has the fields {sorted(map(str, document))}. {_FORMS}')
    given = document["input_ids"] if isinstance(document, Mapping) else document
    tokens = _as_ids(given, name)
    if not isinstance(document, Mapping) or document.get("labels") is None:
        return np.broadcast_to(tokens, (2, len(tokens)))
    labels = _as_ids(document["labels"], name)
    if len(labels) != len(tokens):
        raise DataFault(f'A document of "{name}" has {len(tokens)} tokens and {len(labels)} labels. Give one for each.')
    return np.stack([tokens, labels])


def _as_ids(given: Any, name: str) -> np.ndarray:
    ids = np.frombuffer(given, np.uint8) if isinstance(given, bytes) else np.asarray(given)
    if ids.ndim != 1 or (ids.size and ids.dtype.kind not in "iu"):
        found = "text" if isinstance(given, str) else f"{ids.dtype}{list(ids.shape)}"
        raise DataFault(f'A document of "{name}" is {found}, which cannot be packed. {_FORMS}')
    narrow = ids.astype(np.int32)
    if (narrow != ids).any():
        raise DataFault(f'A document of "{name}" has the token {ids[narrow != ids][0]}, which int32 cannot hold.')
    return narrow
