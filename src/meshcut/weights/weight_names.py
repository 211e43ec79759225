"""Pairs the leaves of a state with the arrays of some weights, by their names."""

import itertools
import re
from collections import Counter
from collections.abc import Callable, Collection, Hashable, Iterable, Mapping, Sequence
from functools import partial

from meshcut.errors import BadInput
from meshcut.job.weights import Weights, renamed
from meshcut.weights.weight_files import HEAD, UNKNOWN, Listing, some

_SEPARATORS = (r"[./]", r"[./:|_-]")
_BOXES = ("value", "raw_value")
"""Flax keeps an array in a box with its metadata, and the box adds one of these to the array's path."""


def name_in_state(source: Weights, name: str) -> str:
    """Returns the name of the leaf that an array is meant for, after renaming and with the prefix."""
    return "/".join(filter(None, [source.prefix, renamed(name, source.rename)]))


def is_ignored(source: Weights, name: str) -> bool:
    """Returns whether the user has said that an array is not to be loaded."""
    return any(re.search(pattern, name) for pattern in source.ignore)


def pair_names(source: Weights, listing: Listing, leaves: Collection[str]) -> dict[str, str]:
    """Returns the name in the file for each leaf that has one.

    Equal names are paired first. What is left is compared ever more loosely, and an array that could then be more than
    one leaf, or the reverse, is refused. So `h.0.w` finds `h/0/w`, `h/0/w/value` and `h_0/w`.
    """
    names = [*listing.arrays, *listing.aliases]
    if source.leaves is not None:
        names = [name for name in names if listing.aliases.get(name) != UNKNOWN]
        _require_all(source.leaves, leaves, f"The state has no leaf {{}}, which the job wants from {source.path}")
        _require_all(source.leaves.values(), names, f"{source.path} has no array {{}}, which the job wants")
        return dict(source.leaves)
    wanted = {name: name_in_state(source, name) for name in names if not is_ignored(source, name)}
    under = _parts(_SEPARATORS[0], False, source.prefix)
    unpaired = {leaf: leaf for leaf in leaves if _parts(_SEPARATORS[0], False, leaf)[: len(under)] == under}
    rounds: list[tuple[Callable[[str], Hashable], ...]] = [(str, str)]
    for separators, unboxed in itertools.product(_SEPARATORS, [(False, False), (True, False), (False, True)]):
        rounds.append(tuple(partial(_parts, separators, each) for each in unboxed))
    pairs = {}
    for leaf_key, array_key in rounds:
        leaves_by_key = _grouped(unpaired, leaf_key)
        for key, arrays in _grouped(wanted, array_key).items():
            if not (found := leaves_by_key.get(key)):
                continue
            arrays = [name for name in arrays if name in listing.arrays] or arrays
            if len(arrays) + len(found) > 2:
                raise BadInput(
                    f"{some(arrays)} of {source.path} and the state's {some(found)} cannot be paired by name. "
                    "Give each array its leaf's exact name with --rename, or leave one out with --ignore-weights."
                )
            pairs[found[0]] = arrays[0]
            del unpaired[found[0]], wanted[arrays[0]]
    if listing.aliases.get(HEAD) == UNKNOWN and HEAD in pairs.values():
        raise BadInput(
            f"Cannot read the config.json of {source.path}, which says whether {HEAD} is the embedding. "
            f"Download it again, or leave the head to `init` with --ignore-weights {HEAD}."
        )
    return pairs


def _require_all(names: Iterable[str], known: Collection[str], message: str) -> None:
    if missing := sorted(set(names) - set(known)):
        raise BadInput(f"{message.replace('{}', some(missing), 1)}. Correct the names.")


def _parts(separators: str, is_unboxed: bool, name: str) -> tuple[str, ...]:
    if is_unboxed:
        name = re.sub(rf"[./]+({'|'.join(_BOXES)})$", "", name)
    return tuple(filter(None, re.split(separators, name)))


def _grouped(names: Mapping[str, str], key: Callable[[str], Hashable]) -> dict[Hashable, list[str]]:
    groups: dict[Hashable, list[str]] = {}
    for name, compared in names.items():
        groups.setdefault(key(compared), []).append(name)
    return groups


def outline(names: Sequence[str], loaded: Collection[str], shown: int = 8) -> str:
    """Lists names by the largest subtrees in which nothing is loaded, so that one part cannot crowd out the others.

    The parts that are loaded in part come first, as in "params/head (2 leaves), params/layer3/w, opt (240 leaves)".
    """
    partly_loaded = {name[:end] for name in loaded for end, character in enumerate(name) if character == "/"}
    parts: dict[str, Counter[str]] = {}
    for name in names:
        ancestors = (name[:end] for end, character in enumerate(name) if character == "/")
        subtree = next((ancestor for ancestor in ancestors if ancestor not in partly_loaded), name)
        parts.setdefault(name.partition("/")[0], Counter())[subtree] += 1
    lines = [[each if n == 1 else f"{each} ({n} leaves)" for each, n in part.items()] for part in parts.values()]
    return some([some(line, shown) for line in sorted(lines, key=lambda line: "/" not in line[0])], 3 * shown)
