"""Prepares a Hugging Face `IterableDataset` for one pass. The user's own object is never changed."""

import copy
from collections.abc import Iterator
from typing import Any

import datasets
import numpy as np
from datasets import iterable_dataset as library

from meshcut.data.seeding import mixed
from meshcut.data.shuffle_buffer import with_resumable_buffers
from meshcut.errors import BadInput

_CUTS = (library.SkipExamplesIterable, library.TakeExamplesIterable)
_EPOCHS_APART = 1 << 40
"""Another seed begins at an epoch below this, since the library takes nothing else that would change its shuffles."""


def for_pass(dataset: datasets.IterableDataset, passes: int, seed: int, lane: int = 0) -> datasets.IterableDataset:
    """Returns a copy. Each lane of a random mixture draws its own corpora, as each of the library's workers does."""
    root = resumable(dataset)
    for node in _nodes(root) if lane else ():
        if _is_random(node) and hasattr(node, "ex_iterables"):
            node.generator = np.random.default_rng([copy.deepcopy(node.generator).integers(1 << 63), lane])
    # The library's own copy would share all its attributes with the original, and its epoch with other processes.
    own = object.__new__(type(dataset))
    vars(own).update(vars(dataset), _ex_iterable=root, _epoch=dataset.epoch)
    own.set_epoch(epoch_of(dataset, dataset.epoch, passes, seed))
    return own


def resumable(dataset: datasets.IterableDataset) -> Any:
    """Returns a copy of a dataset's tree of iterables, with shuffles whose state stands for their buffer."""
    root = with_resumable_buffers(dataset._ex_iterable)
    for node in _nodes(root):
        if getattr(node, "_sleep_on_threads_shutdown", False):  # Shuffled Parquet would sleep for 5 s at each end.
            node._sleep_on_threads_shutdown = False
    return root


def epoch_of(dataset: datasets.IterableDataset, first: int, passes: int, seed: int) -> int:
    """Returns a pass's epoch. If the user has shuffled the dataset, each pass and each seed gives it a new order."""
    return first + (passes + (mixed(seed) % _EPOCHS_APART if seed else 0)) * _may_be_reshuffled(dataset)


def shuffles_of(dataset: datasets.IterableDataset) -> list[Any]:
    """Returns what the order of a dataset's shuffles and random mixtures depends on."""
    return [
        repr([x.generator.bit_generator.state, x.num_shards, *map(vars(x).get, ("buffer_size", "probabilities"))])
        for x in filter(_is_random, _nodes(dataset._ex_iterable))
    ]


def require_lanes(dataset: datasets.IterableDataset, lanes: int) -> None:
    """Refuses a dataset whose shards would not add up to its own records."""
    if lanes > dataset.num_shards:
        raise BadInput(
            f"The dataset has {dataset.num_shards} shards, which cannot make {lanes} lanes. Give fewer lanes, or save "
            "the data in more files."
        )
    if _goes_by_numbers(dataset) or any(isinstance(node, _CUTS) for node in _nodes(dataset._ex_iterable)):
        raise BadInput(
            "The dataset picks records by their numbers, with `skip`, `take`, `with_indices` or a split by node. Each "
            "lane would count for itself, and so pick other records, such as those that you hold out. Give it no "
            "lanes, or hold out whole files."
        )


def _may_be_reshuffled(dataset: datasets.IterableDataset) -> bool:
    """`set_epoch` would also reorder the files of an unshuffled stream, and move records into a held-out part.

    Below a `skip` or a `take`, the library keeps the order of the files, but not that of a shuffle.
    """
    nodes = list(_nodes(dataset._ex_iterable))
    is_cut = any(_is_random(below) for node in nodes if isinstance(node, _CUTS) for below in _nodes(node))
    return any(map(_is_random, nodes)) and not (is_cut or _goes_by_numbers(dataset))


def _goes_by_numbers(dataset: datasets.IterableDataset) -> bool:
    """Tells whether anything but a `skip` or a `take` is given the number of a record, or pairs records by that."""
    kinds = (library.StepExamplesIterable, library.HorizontallyConcatenatedMultiSourcesExamplesIterable)
    is_split_by_node = getattr(dataset._distributed, "world_size", 1) > 1
    nodes = _nodes(dataset._ex_iterable)
    return is_split_by_node or any(isinstance(node, kinds) or getattr(node, "with_indices", False) for node in nodes)


def _is_random(node: Any) -> bool:
    return hasattr(node, "generator")


def _nodes(node: Any) -> Iterator[Any]:
    yield node
    for child in [node.ex_iterable] if hasattr(node, "ex_iterable") else getattr(node, "ex_iterables", ()):
        yield from _nodes(child)
