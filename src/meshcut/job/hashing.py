"""Hashes batches, so that machines, replays and resumes can compare them (see hashes.py).

A plain array is hashed whole, so every machine vouches for all of it, including the rows that only others train on.
Of a leaf that loads its rows on demand, a machine hashes those that it loads. Rows that no other machine loads are
vouched for by the identity of the data: the whole corpus of each of Meshcut's own sources, and the start of batch(0).
Unless the leaf says that they are the same everywhere, a second machine loads them too.
"""

import operator
from collections.abc import Iterable, Mapping
from typing import Any

import jax
import numpy as np
import xxhash

from meshcut.corpus import Source, hash_corpora, recording_sources
from meshcut.data import Rows
from meshcut.ir.keys import to_stored
from meshcut.job import named_leaves
from meshcut.job.audit import describe_change
from meshcut.job.data_sample import DataSample, sample_of
from meshcut.job.hashes import (
    ALL_CORPORA,
    CORPUS,
    OTHER_LEAVES,
    DataRecord,
    Kind,
    Parts,
    Totals,
    add,
    find_change,
    hash_of_batch,
    link,
    totals_of,
)
from meshcut.job.user_code import user_code
from meshcut.places import Placing, offsets_of, placing
from meshcut.sharding.weighted_sums import weighted_sum

MOST_SEPARATE_ARRAYS = 16
"""Any further plain arrays of a batch share one hash, which keeps the messages to the coordinator small."""
ROWS_AT_ONCE = 64


def arrays_of(batch: Any) -> dict[str, Any]:
    """Returns a batch's leaves by name, as NumPy arrays unless they load their rows on demand."""
    arrays = {name: to_stored(leaf) for name, leaf in named_leaves(batch).items()}
    return {name: array if isinstance(array, Rows) else np.asarray(array) for name, array in arrays.items()}


def hash_rows(name: str, rows: np.ndarray, first: int = 0) -> int:
    """Returns the hash of some rows of a leaf, in the dtype in which the step gets them."""
    rows = np.ascontiguousarray(rows, jax.dtypes.canonicalize_dtype(rows.dtype))
    if not rows.size:
        return 0
    data = rows.reshape(len(rows), -1).view(np.uint8)
    words = data if data.shape[1] % 4 else data.view(np.uint32)
    # Each row also counts 1, since the digest of zeros is 0 whatever their shape.
    total = weighted_sum(words, ((first, first + len(rows)), (0, words.shape[1]))) + len(rows)
    return add([total * (xxhash.xxh3_64_intdigest(f"{name} {rows.shape[1:]}".encode()) | 1)])


def hash_loaded_rows(kind: Kind, name: str, rows: np.ndarray, first: int) -> Parts:
    """Returns the hash of one range of rows, as a part of its leaf."""
    return {((kind, name), first): hash_rows(name, rows, first)} if len(rows) else {}


def hash_plain_arrays(kind: Kind, arrays: Mapping[str, Any]) -> Parts:
    """Returns the hashes of those of a batch's leaves that do not load their rows on demand."""
    plain = sorted(name for name, array in arrays.items() if not isinstance(array, Rows))
    groups = {name: [name] for name in plain[:MOST_SEPARATE_ARRAYS]}
    if rest := plain[MOST_SEPARATE_ARRAYS:]:
        groups.setdefault(OTHER_LEAVES, []).extend(rest)
    return {((kind, group), 0): add(hash_rows(name, arrays[name]) for name in names) for group, names in groups.items()}


def hash_first_batch(job: Any, sample: DataSample | None = None) -> Parts:
    """Calls `batch(0)`, hashes it and fills in `sample`. Of a leaf that loads rows on demand, it loads only one."""
    with user_code("running batch(0)", remedy=""):
        arrays = arrays_of(job.batch(0))
        hashes = hash_plain_arrays("first_batch", arrays)
        for name, array in arrays.items():
            loaded = array[:1] if isinstance(array, Rows) else array
            if isinstance(array, Rows):
                hashes |= hash_loaded_rows("first_row", name, loaded, 0)
            if sample is not None:
                sample[name] = sample_of(loaded)
    return hashes


def corpora_of(job: Any, sources: Iterable[Source]) -> set[int]:
    """Returns the hashes of a job's corpora. They are read as a batch reads them, since a dataset may keep that."""
    read_data = getattr(job, "read_data", None) or operator.call
    return set(read_data(lambda: hash_corpora(sources)))


def identify(job: Any, sources: Iterable[Source], sample: DataSample | None = None) -> Parts:
    """Returns the identity of a job's data, given the sources that were made while the job was built.

    A stand-in for a job that another process serves has `hash_corpora`, which asks that process for its sources'.
    """
    with recording_sources() as used:
        first = hash_first_batch(job, sample)
    with user_code("reading the corpus", remedy=""):
        made = list(sources)
        trained_on = [*(each for each in made if not each.is_for_evaluation), *used]
        corpora = job.hash_corpora() if hasattr(job, "hash_corpora") else corpora_of(job, trained_on)
        if evaluated_on := [each for each in made if each.is_for_evaluation]:
            first[ALL_CORPORA, 0] = add(corpora | corpora_of(job, evaluated_on))
    return ({(CORPUS, 0): add(corpora)} if corpora else {}) | first


def compare_ends(job: Any, sources: Iterable[Source], record: DataRecord) -> str | None:
    """Describes how the data's identity, or the first or the last batch of a commit's chain, differs, if any does."""
    chain = record.chain
    if change := find_change(record.identity, totals_of(identify(job, sources)), chain.last):
        return change
    if chain.is_empty:
        return None
    is_marked = chain.first < chain.last and chain.first in chain.marks
    if is_marked and link(0, hash_of_batch(batch_totals(job, chain.first, record))) != chain.marks[chain.first]:
        return describe_change((chain.first, chain.first))
    return record.find_change_in_last(batch_totals(job, chain.last, record))


def batch_totals(job: Any, step: int, record: DataRecord | None = None) -> Totals:
    """Makes all of a step's batch as the run with this record did, and returns its hashes."""
    if record and record.chain.was_given(step):
        return {}
    block = Placing(offsets_of(record.places if record else ()))
    with user_code(f"running batch({step - 1})", remedy=""), placing(block):
        arrays = arrays_of(job.batch(step - 1))
        hashes = hash_plain_arrays("batch", arrays)
        for name, array in arrays.items():
            for first in range(0, array.shape[0] if isinstance(array, Rows) else 0, ROWS_AT_ONCE):
                hashes |= hash_loaded_rows("batch", name, array[first : first + ROWS_AT_ONCE], first)
    return totals_of(hashes)
