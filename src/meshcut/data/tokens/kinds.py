"""Refuses a pattern or a folder whose files are not all of one kind.

Tools keep offsets, masks and shuffles beside their tokens, and any integers can be read as tokens. But one tool writes
all the shards of a corpus alike. So a file that is unlike the others is read only if the user names it apart.
"""

import math
import os
import re
from collections.abc import Hashable, Sequence

import numpy as np

from meshcut.data.tokens.formats import TokenFile
from meshcut.errors import BadInput

_LEAST_TEXT, _MOST_LENGTHS = 256, 1 << 24
_ROLE = re.compile(r"(?<![a-z])(?:idx|index|indices|offsets?|lengths|lens|sizes|masks?|labels|metadata)(?![a-z])")
"""The words with which tools name the other files that they keep beside tokens, in the same format."""


def require_one_kind(pattern: str, files: Sequence[TokenFile]) -> None:
    """Raises BadInput unless the files have one suffix, format, dtype and role. Empty ones do not count."""
    kinds: dict[Hashable, TokenFile] = {}
    for file in files:
        if all(file.shape):
            kinds.setdefault(_kind(file), file)
    if len(kinds) > 1:
        first, second, *_ = (f"{file.path} ({file.format}, {file.dtype.name})" for file in kinds.values())
        raise BadInput(
            f"{pattern} matches files of more than one kind, so some may not be tokens: {first} and {second}. "
            "Give a pattern that matches only the tokens. If both are tokens, give a list with an entry for each kind."
        )
    _refuse_lookalikes(pattern, [file for file in files if all(file.shape) and _kind(file) != "tokens"])


def _refuse_lookalikes(pattern: str, files: Sequence[TokenFile]) -> None:
    """Refuses a series of files, which differ only in their numbers, if it looks like no text and another does."""
    series: dict[str, list[TokenFile]] = {}
    for file in files:
        series.setdefault(re.sub(r"[0-9]", "", file.path), []).append(file)
    counts = [[math.prod(file.shape) for file in each] for each in series.values()]
    totals = np.array(sorted({*map(sum, counts), *(each[0] for each in counts), sum(map(sum, counts))}))
    looks = {name: min(file.likeness for file in each) for name, each in series.items()}
    has_text = any(not looks[name] and sum(each) >= _LEAST_TEXT for name, each in zip(series, counts, strict=True))
    for name, (first, *_) in series.items() if len(series) > 1 else ():
        look = looks[name] if has_text else ""
        if look := look or ("the lengths of documents" if _adds_up_to(first, totals) else ""):
            raise BadInput(
                f"{pattern} matches files of more than one kind: {first.path} looks like {look}, and not like tokens. "
                "Give a pattern that matches only the tokens. If it is tokens too, give a list with an entry for it."
            )


def _adds_up_to(file: TokenFile, totals: np.ndarray) -> bool:
    """Returns whether the sum of a small file is the number of tokens in some of the others, or in all."""
    count = math.prod(file.shape)
    if not 4 < count <= min(totals[-1] // 8, _MOST_LENGTHS):
        return False
    wanted = np.append(totals, totals[-1] - count)
    return bool((abs(wanted - count * file.first_mean) < wanted / 3).any() and file.total() in wanted)


def _kind(file: TokenFile) -> Hashable:
    if file.format not in ("raw", "NumPy"):  # Its header or index says that it holds tokens.
        return "tokens"
    name = os.path.basename(file.path).lower()
    suffix = re.sub(r"[0-9]", "", os.path.splitext(name)[1])  # Shards may be numbered there, as in train.000.
    return suffix, file.format, file.dtype.name, len(file.shape), frozenset(_ROLE.findall(name))
