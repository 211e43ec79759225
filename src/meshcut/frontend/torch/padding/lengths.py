"""Says what padding a batch up to the next of a job's `lengths` would add. proof.py says whether that is allowed."""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from meshcut.errors import BadInput
from meshcut.frontend.torch.symbolic.wide import EXACT

_TOKENS = "input_ids"
_IGNORED_LABEL = -100
_SHORTEST_PROBE = 5
_WIDE = (np.int32, np.int64)
_STARTS_OF_SEQUENCES = ("cu_seq_lens_q", "cu_seq_lens_k")
"""Packed rows come with these lists, which only some kernels read."""


class Padding(NamedTuple):
    """What becomes of one leaf."""

    shape: tuple[int, ...]
    filler: int | None
    """With None, each row repeats its last element."""
    is_above_all: bool = False
    """Whether the filler is greater than all of the leaf's own elements, and none of those is negative."""


class Probed(tuple[int, ...]):
    """Lengths for which the proofs for a short and a long row stand for all widths between (journal/padding.md).

    A trainer's are such. The widths of its parts seldom come twice, so it would otherwise record every step anew.
    """


def require_lengths(lengths: Any) -> tuple[int, ...]:
    """Returns a job's lengths in order, or raises BadInput."""
    if not isinstance(lengths, Sequence) or not all(type(each) is int and each > 1 for each in lengths):
        raise BadInput(f"The job's `lengths` are {lengths!r}. List numbers of tokens, such as [128, 256, 512].")
    return lengths if isinstance(lengths, Probed) else tuple(sorted(lengths))


def paddings_for(arrays: Mapping[str, Any], lengths: Sequence[int]) -> dict[str, Padding]:
    """Returns the padding of each matrix of tokens, and of the arrays beside it that have its shape.

    All get one length, so a batch of several parts has no more shapes than one of a single part.
    """
    shapes = {name: each.shape for name, each in arrays.items() if isinstance(each, np.ndarray)}
    tokens, length = _tokens_of(arrays, lengths)
    if not length:
        return {}
    found = {}
    for name, shape in shapes.items():
        if shape == (beside := tokens.get(_parent(name))):
            found[name] = _of_rows(name, arrays[name], length)
        elif beside and len(shape) == 1 and name.endswith(_STARTS_OF_SEQUENCES):
            found[name] = Padding((max(shape[0], beside[0] * length + 1),), 0)
    return {name: each for name, each in found.items() if each.shape != shapes[name] and 0 not in shapes[name]}


def probes_for(arrays: Mapping[str, Any], lengths: Sequence[int]) -> list[tuple[Any, dict[str, Padding]]]:
    """Returns two batches with paddings like this one's, or none. Each part is short in one, and long in the other."""
    (tokens, length), paddings = _tokens_of(arrays, lengths), paddings_for(arrays, lengths)
    if not isinstance(lengths, Probed) or any(width < _SHORTEST_PROBE for _, width in tokens.values()):
        return []
    probes = [dict(arrays), dict(arrays)]
    for number, probe in enumerate(probes):
        for name, array in arrays.items():
            if isinstance(array, np.ndarray) and (beside := tokens.get(_parent(name))):
                width = _SHORTEST_PROBE if (number + [*tokens].index(_parent(name))) % 2 else length - 1
                if array.shape == beside:
                    probe[name] = np.zeros((beside[0], width), array.dtype)
                elif array.ndim == 1 and name.endswith(_STARTS_OF_SEQUENCES):
                    probe[name] = np.zeros(beside[0] + 1, array.dtype)
    theirs = paddings_for(probes[0], [length])
    is_alike = all(name in theirs and _kind(each) == _kind(theirs[name]) for name, each in paddings.items())
    is_alike &= all(each.shape == arrays[name].shape for name, each in theirs.items() if name not in paddings)
    return [(each, paddings_for(each, [length])) for each in probes if is_alike]


def _kind(padding: Padding) -> Padding:
    return padding._replace(filler=0) if padding.is_above_all else padding


def _tokens_of(arrays: Mapping[str, Any], lengths: Sequence[int]) -> tuple[dict[str, tuple[int, ...]], int]:
    """Returns the shape of each matrix of tokens by its parent, and the length for all of them, or 0."""
    named = {name: x for name, x in arrays.items() if name.rpartition("/")[2] == _TOKENS}
    tokens = {_parent(name): x.shape for name, x in named.items() if isinstance(x, np.ndarray) and x.ndim == 2}
    longest = max((width for _, width in tokens.values()), default=0)
    return tokens, next((each for each in lengths if each >= longest), 0)


def _of_rows(name: str, rows: np.ndarray[Any, Any], length: int) -> Padding:
    """Tokens and other codes are repeated, since one that the data lacks might select a zero or an infinity.

    Packed rows have no mask. There a token sees no later position, so the added ones are later than all.
    """
    count, width = rows.shape
    if name.endswith("position_ids") and rows.dtype in _WIDE and ((rows >= 0) & (rows < width)).all():
        return Padding((count, length), width, is_above_all=True)
    if name.endswith("labels") and rows.dtype in _WIDE:
        return Padding((count, length), _IGNORED_LABEL)
    return Padding((count, length), None if rows.dtype.kind in "iu" and "mask" not in name else 0)


def _parent(name: str) -> str:
    return name.rpartition("/")[0]


def padded(arrays: Mapping[str, Any], paddings: Mapping[str, Padding]) -> dict[str, Any]:
    """Returns the arrays with their padding. A leaf of 64 bits comes with a second array, which has its exact bits."""
    result = dict(arrays)
    for name, (shape, filler, _) in paddings.items():
        for each in arrays.keys() & {name, EXACT + name}:
            added = [(0, new - old) for old, new in zip(arrays[name].shape, shape, strict=True)]
            added += [(0, 0)] * (arrays[each].ndim - len(shape))
            options: Any = {"mode": "edge"} if filler is None else {"constant_values": filler}
            result[each] = np.pad(arrays[each], added, **options)
    return result
