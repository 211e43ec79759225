"""Refuses a pattern or a folder whose files are not all of one kind.

Tools keep offsets, masks and shuffles beside their tokens, and any integers can be read as tokens. But one tool writes
all the shards of a corpus alike. So a file that is unlike the others is read only if the user names it apart.
"""

import os
import re
from collections.abc import Hashable, Sequence

from meshcut.errors import BadInput
from meshcut.tokens.formats import TokenFile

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


def _kind(file: TokenFile) -> Hashable:
    if file.format not in ("raw", "NumPy"):  # Its header or index says that it holds tokens.
        return "tokens"
    name = os.path.basename(file.path).lower()
    suffix = re.sub(r"[0-9]", "", os.path.splitext(name)[1])  # Shards may be numbered there, as in train.000.
    return suffix, file.format, file.dtype.name, len(file.shape), frozenset(_ROLE.findall(name))
