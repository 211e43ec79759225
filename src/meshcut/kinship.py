"""Computes the `Order.kin` of a dataset: hashes of which it keeps one if it is corrected, extended or augmented anew.

A commit holds no examples, so these are all that tells an edited dataset, which goes on from its place, from a new one.
"""

import contextlib
import itertools
import os
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import jax
import numpy as np

from meshcut.corpus import SAMPLED_RECORDS, hash_dataset, is_from_grain, roots_of

WINDOW = 8
"""So many examples in a row, at the same positions, show that two datasets are one."""
_DEEPEST_WRAPPER = 4
_MOST_NEW_LEAVES, _MOST_LEAVES, _MOST_HINTS = 3, 16, 4
_TELLING_VALUES = 4
"""A single example of this many values is a hint, for a dataset that was corrected here and there."""

Example = list[np.ndarray]


def of_window(first: int, examples: Sequence[Any]) -> tuple[int, ...]:
    """Returns a hash of the examples from a position on, unless they are so alike that labels could match by chance."""
    hashes = [hash_dataset([example]) for example in examples]
    return (hash_dataset([first, hashes]),) if len(set(hashes)) > WINDOW // 2 else ()


class Evidence(NamedTuple):
    """Hashes of a dataset, by what it means if an earlier one had them too."""

    own: list[int]
    """It is the same corpus."""
    former: list[int]
    """It is the same too. These are hashes that it would have had before an edit or under an older release."""
    hints: list[int]
    """It may be the same."""


def of_dataset(dataset: Any, length: int, windows: Mapping[int, list[Example]], is_shuffled: bool) -> Evidence:
    """Returns the hashes of a dataset, given some of its examples from each of a few positions on, 0 and 1 too."""
    (first,), columns = windows[0], [list(map(_plain, each)) for each in zip(*windows[1], strict=False)]
    own = [
        hash_dataset([first, *windows[1]]),
        *(x for at, examples in windows.items() for x in of_window(at, examples)),
    ]
    own += [hash_dataset([each, "shuffled"]) if is_shuffled else each for each in of_records(dataset)]
    former = [] if leaves_out_its_start(dataset) else [hash_dataset([first]), *_of_roots(dataset)]
    if any(of_window(0, column) for column in columns):
        leaves = sorted(hash_dataset([column]) for column in columns)
        own.append(hash_dataset([length, leaves]))
        sizes = range(max(len(leaves) - _MOST_NEW_LEAVES, 1), len(leaves) if len(leaves) <= _MOST_LEAVES else 0)
        former += [hash_dataset([length, list(x)]) for size in sizes for x in itertools.combinations(leaves, size)]
    hints = [each for column in columns if column[0].size > 1 for each in of_window(-length, column)][:_MOST_HINTS]
    if sum(leaf.size for leaf in first) > len(first) and not leaves_out_its_start(dataset):
        hints.append(hash_dataset(["first", first]))
    at, middle = max(windows.items())
    if sum(leaf.size for leaf in first) >= _TELLING_VALUES and len({hash_dataset([x]) for x in middle}) == WINDOW:
        hints += [hash_dataset(["at", position, example]) for position, example in enumerate(middle, at)]
    return Evidence(own, former, [*hints, *([] if is_from_grain(dataset) else of_records(dataset, is_hint=True))])


def _plain(leaf: np.ndarray) -> np.ndarray:
    """Returns what another dtype or more padding leaves the same."""
    values = leaf.ravel().astype(np.float32) if leaf.dtype.kind in "biuf" else leaf.ravel()
    return values[: np.flatnonzero(values != values[-1:]).max(initial=-1) + 2]


def _of_roots(dataset: Any) -> tuple[int, ...]:
    """Returns, for a Grain dataset, a quick hash of what lies behind its transformations."""
    roots = [root for root in roots_of(dataset) if root is not dataset and hasattr(root, "__len__") and len(root)]
    samples = [[len(root), root[0], root[len(root) // 2], root[len(root) - 1]] for root in roots]
    return (hash_dataset(samples),) if samples else ()


def of_records(dataset: Any, is_hint: bool = False) -> tuple[int, ...]:
    """Returns a hash of the records from which a dataset makes its examples, and of their order."""
    if is_from_grain(dataset):
        return tuple(hash_dataset([roots, list(_selections(dataset))]) for roots in _of_roots(dataset))
    with contextlib.suppress(Exception):  # An attribute may only look like a sequence.
        if _holds_records(dataset):
            return (hash_dataset([is_hint, len(dataset), list(_holdings(dataset, is_hint))]),)
    return ()


def former_kin(dataset: Any) -> tuple[int, ...]:
    """Returns the hash by which older commits know a Grain dataset. It tells no slice from another."""
    return () if leaves_out_its_start(dataset) else _of_roots(dataset)


def leaves_out_its_start(dataset: Any) -> bool:
    """Returns whether a Grain dataset takes a slice other than its first records."""
    return any(kind == "slice" for kind, *_ in _selections(dataset))


def _selections(dataset: Any) -> Iterator[list[Any]]:
    """Yields what decides which record a Grain dataset has at each position. Where a slice ends does not."""
    kind = type(dataset).__name__ if is_from_grain(dataset) else ""
    if kind == "SliceMapDataset" and (dataset._start, dataset._step) != (0, 1):
        yield ["slice", dataset._start, dataset._step]
    elif kind == "ReindexMapDataset":
        yield ["slice", *_sample(dataset._indices)]
    elif "Shuffle" in kind:
        yield ["shuffle", getattr(dataset, "_seed", None)]
    for parent in getattr(dataset, "parents", ()) if kind else ():
        yield from _selections(parent)


def _holds_records(dataset: Any, depth: int = 0) -> bool:
    """Returns whether a dataset, or one that it wraps, has more than a number for each example."""
    values = _attributes(dataset, depth).values()
    lists = (each for each in values if _is_sequence(each) and len(each) == len(dataset) and not _is_number(each[0]))
    return any(_holds_records(inner, depth + 1) for value in values for inner in _inner(value)) or any(
        len({hash_dataset([record]) for record in _sample(each)[1:]}) > 1 for each in lists
    )


def _holdings(dataset: Any, is_hint: bool, depth: int = 0) -> Iterator[Any]:
    """Yields samples of a dataset's records, its seeds and its strings. An integer may be a shard's, or a size."""
    for name, value in _attributes(dataset, depth).items():
        if inner := [each for each in _inner(value) if _holds_records(each, depth + 1)]:
            yield [list(_holdings(each, is_hint, depth + 1)) for each in inner]
        elif _is_sequence(value) and len(value) >= len(dataset):
            yield _sample(value)
        elif "seed" in name or isinstance(value, str | os.PathLike) or (type(value) is int and not is_hint):
            yield _portable(value)


def _attributes(dataset: Any, depth: int) -> dict[str, Any]:
    return dict(getattr(dataset, "__dict__", {})) if depth < _DEEPEST_WRAPPER else {}


def _inner(value: Any) -> list[Any]:
    """Returns the datasets that an attribute is or lists."""

    def is_dataset(each: Any) -> bool:
        return _is_sequence(each) and hasattr(each, "__dict__") and not hasattr(each, "dtype")

    is_listing = isinstance(value, list | tuple) and value and is_dataset(value[0])
    return list(filter(is_dataset, value[:SAMPLED_RECORDS] if is_listing else [value]))


def _is_sequence(value: Any) -> bool:
    is_indexed = all(hasattr(type(value), name) for name in ("__len__", "__getitem__")) and not hasattr(value, "keys")
    return is_indexed and not isinstance(value, str | bytes) and getattr(value, "ndim", 1) > 0


def _is_number(record: Any) -> bool:
    return isinstance(record, int | float) or (getattr(record, "ndim", 1) == 0 and not isinstance(record, str))


def _sample(records: Any) -> list[Any]:
    positions = range(0, count := len(records), max(count // SAMPLED_RECORDS, 1))
    return [count, *(jax.tree.map(_portable, records[position]) for position in positions)]


def _portable(leaf: Any) -> Any:
    """Returns what `hash_dataset` can take of a leaf. Machines may differ in all of a path but its end."""
    if isinstance(leaf, str | os.PathLike):
        return os.fspath(leaf).rstrip("/").split("/")[-2:] if os.path.isabs(leaf) else os.fspath(leaf)
    return np.asarray(leaf) if hasattr(leaf, "__dlpack__") else leaf
