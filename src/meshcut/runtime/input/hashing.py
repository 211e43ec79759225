"""Hashes batches, so that machines, replays and resumes can compare them (see protocol/batch_hashes.py).

A plain array is hashed whole, so every machine vouches for all of it, including the rows that only others train on.
Of a leaf that loads its rows on demand, a machine hashes those that it loads. Rows that no other machine loads are
vouched for by the identity of the data: the whole corpus of each of Meshcut's own sources, and the start of batch(0).
If they may come from a machine's own copy of other files, a second machine loads them too.
"""

import itertools
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import jax
import numpy as np
import xxhash

from meshcut.checkpoint import digest
from meshcut.corpus import Source, hash_corpora, recording_sources
from meshcut.data import Rows
from meshcut.ir.keys import to_stored
from meshcut.job import named_leaves, user_code
from meshcut.runtime.input.data_sample import DataSample, sample_of
from meshcut.runtime.input.remote_job import RemoteJob
from meshcut.runtime.protocol.batch_hashes import BatchHashes, History, Kind, Totals, totals_of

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
    total = digest.weighted_sum(words, ((first, first + len(rows)), (0, words.shape[1]))) + len(rows)
    return digest.combine([total * (xxhash.xxh3_64_intdigest(f"{name} {rows.shape[1:]}".encode()) | 1)])


def hash_loaded_rows(kind: Kind, name: str, rows: np.ndarray, first: int) -> BatchHashes:
    """Returns the hash of one range of rows, as a part of its leaf."""
    return {((kind, f'the leaf "{name}"'), first): hash_rows(name, rows, first)} if len(rows) else {}


def hash_plain_arrays(kind: Kind, arrays: Mapping[str, Any]) -> BatchHashes:
    """Returns the hashes of those of a batch's leaves that do not load their rows on demand."""
    plain = sorted(name for name, array in arrays.items() if not isinstance(array, Rows))
    groups = {f'the leaf "{name}"': [name] for name in plain[:MOST_SEPARATE_ARRAYS]}
    if rest := plain[MOST_SEPARATE_ARRAYS:]:
        groups[f'one of the {len(rest)} leaves from "{rest[0]}" to "{rest[-1]}"'] = rest
    return {
        ((kind, words), 0): digest.combine(hash_rows(name, arrays[name]) for name in names)
        for words, names in groups.items()
    }


def hash_first_batch(job: Any, sample: DataSample | None = None) -> BatchHashes:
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


def identify(job: Any, sources: Iterable[Source], sample: DataSample | None = None) -> BatchHashes:
    """Returns the identity of a job's data, given the sources that were made while the job was built."""
    with recording_sources() as used:
        first = hash_first_batch(job, sample)
    with user_code("reading the corpus", remedy=""):
        corpora = job.hash_corpora() if isinstance(job, RemoteJob) else hash_corpora([*sources, *used])
    return ({(("corpus", "the corpus"), 0): digest.combine(corpora)} if corpora else {}) | first


def commit_totals(job: Any, sources: Iterable[Source], step: int) -> Totals:
    """Makes all of a step's batch, and returns what a commit of that step would record."""
    return totals_of(identify(job, sources)) | batch_totals(job, step)


def histories(job: Any, first: int, last: int) -> Iterator[History]:
    """Makes all of the batches of these steps, and yields the history that a commit of each would record."""
    batches = (batch_totals(job, step) for step in range(first, last + 1))
    return itertools.islice(itertools.accumulate(batches, History.then, initial=History(first)), 1, None)


def batch_totals(job: Any, step: int) -> Totals:
    """Makes all of a step's batch, and returns its hashes."""
    with user_code(f"running batch({step - 1})", remedy=""):
        arrays = arrays_of(job.batch(step - 1))
        hashes = hash_plain_arrays("batch", arrays)
        for name, array in arrays.items():
            for first in range(0, array.shape[0] if isinstance(array, Rows) else 0, ROWS_AT_ONCE):
                hashes |= hash_loaded_rows("batch", name, array[first : first + ROWS_AT_ONCE], first)
    return totals_of(hashes)
