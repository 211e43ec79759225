"""Hashes batches, so that machines, replays and resumes can compare them (see hashes.py).

A plain array is hashed whole, so every machine vouches for all of it, including the rows that only others train on.
Of a leaf that loads its rows on demand, a machine hashes those that it loads. Rows that no other machine loads are
vouched for by the identity of the data: the fingerprint or the corpus of each source, and the start of batch(0).
Unless the leaf says that they are the same everywhere, a second machine loads them too.
"""

import contextlib
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, TypeVar

import jax
import numpy as np
import xxhash

from meshcut.data import Examples, Feed, Rows, converting, resuming
from meshcut.data.cursor import Cursor
from meshcut.data.nests import leaves_in
from meshcut.data.placing import for_shapes
from meshcut.data.reading import Reading, feed_of
from meshcut.data.sources import Source, Streamed, recording_sources
from meshcut.ir.keys import to_stored
from meshcut.job import named_leaves
from meshcut.job.data_sample import DataSample, add_further, sample_of
from meshcut.job.hashes import (
    ALL_CORPORA,
    CORPUS,
    OTHER_LEAVES,
    Chain,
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
from meshcut.job.recheck import describe_change
from meshcut.job.user_code import user_code
from meshcut.sharding.weighted_sums import weighted_sum

T = TypeVar("T")

MOST_SEPARATE_ARRAYS = 16
"""Any further plain arrays of a batch share one hash, which keeps the messages to the coordinator small."""
ROWS_AT_ONCE = 64
MOST_SAMPLED_ROWS, MOST_SAMPLED_LANES, SAMPLED_EXAMPLES = 256, 4, 32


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
    with user_code("running batch(0)", remedy=""), for_shapes():
        arrays = arrays_of(job.batch(0))
        hashes = hash_plain_arrays("first_batch", arrays)
        for name, array in arrays.items():
            loaded = array[:1] if isinstance(array, Rows) else array
            if isinstance(array, Rows):
                hashes |= hash_loaded_rows("first_row", name, loaded, 0)
            if sample is not None:
                sample[name] = sample_of(loaded)
        if sample is not None and (feed := feed_of(job.batch)):
            job.frontend.read_data(lambda: _sample_sources(feed, sample))
            _sample_rows(feed, arrays, sample)
    return hashes


def _sample_rows(feed: Feed, arrays: Mapping[str, Any], sample: DataSample) -> None:
    """Takes the rows of a feed's first batch, as far as that opens only a few lanes."""
    lanes = max(source.lanes for source in feed.stages[0].sources.values())
    for name, array in arrays.items():
        with _unless_unreadable():
            if array.ndim:
                count = min(array.shape[0] * min(MOST_SAMPLED_LANES, lanes) // lanes, MOST_SAMPLED_ROWS)
                add_further(sample, name, "", [np.asarray(row) for row in array[:count]])


def _sample_sources(feed: Feed, sample: DataSample) -> None:
    """Takes some examples from all over each dataset that can be indexed, since the first batch has only its start."""
    for name, source in feed.stages[0].sources.items():
        with _unless_unreadable():
            if isinstance(source, Examples):
                count = source.examples_a_pass
                records = source.records(range(0, count, -(-count // SAMPLED_EXAMPLES) or 1), 0)
                for number, column in enumerate(zip(*map(leaves_in, records), strict=False)):
                    if number < MOST_SEPARATE_ARRAYS:
                        add_further(sample, name, str(number), [np.asarray(each) for each in column])


@contextlib.contextmanager
def _unless_unreadable() -> Iterator[None]:
    """A machine need not have the files of another's rows, and a bad example is reported by its own batch."""
    try:
        yield
    except Exception:
        return


def corpora_of(job: Any, sources: Iterable[Source]) -> set[int]:
    """Returns the hashes of a job's corpora. They are read as a batch reads them, since a dataset may keep that."""
    return set(job.frontend.read_data(lambda: {source.hash_corpus() for source in dict.fromkeys(sources)}))


def identify(job: Any, sources: Iterable[Source], sample: DataSample | None = None) -> Parts:
    """Returns the identity of a job's data, given the sources that were made while the job was built.

    A stand-in for a job that another process serves has `hash_corpora`, which asks that process for its sources'.
    """
    with recording_sources() as used:
        first = hash_first_batch(job, sample)
    with user_code("reading the corpus", remedy=""):
        made = list(sources)
        if feed := feed_of(job.batch):
            others = corpora_of(job, (each for each in made if each not in feed.given))
            return ({(ALL_CORPORA, 0): add(others)} if others else {}) | first
        trained_on = [*(each for each in made if not each.is_for_evaluation), *used]
        corpora = job.hash_corpora() if hasattr(job, "hash_corpora") else corpora_of(job, trained_on)
        if evaluated_on := [each for each in made if each.is_for_evaluation]:
            first[ALL_CORPORA, 0] = add(corpora | corpora_of(job, evaluated_on))
    return ({(CORPUS, 0): add(corpora)} if corpora else {}) | first


def reading_data(job: Any, read: Callable[[], T]) -> T:
    """Calls a function that reads a job's sources, as a batch would read them."""
    with user_code("reading the corpus", remedy=""):
        found: T = job.frontend.read_data(read)
        return found


def fingerprints_of(job: Any) -> dict[str, set[int]]:
    """Returns the fingerprints of the sources of a job's feed, by name."""
    feed = feed_of(job.batch)
    assert feed
    names = reading_data(job, lambda: {name for stage in feed.stages for name in stage.sources})
    return reading_data(job, lambda: {name: resuming.fingerprints_of(feed, name) for name in names})


def require_repeated_streams(job: Any) -> None:
    """Refuses a feed whose first batch has a stream that begins otherwise each time. A reader keeps that batch."""
    feed = feed_of(job.batch)
    assert feed
    streams = reading_data(job, lambda: [x for x in feed.stages[0].sources.values() if isinstance(x, Streamed)])
    reading_data(job, lambda: [each.hash_of_first() for each in streams if each.gives_batches])


def has_old_corpus(job: Any, sources: Iterable[Source], record: DataRecord) -> bool:
    """Returns whether a job with a feed has the corpus of an earlier format's commit, which held one hash of all."""
    feed, made = feed_of(job.batch), list(sources)
    assert feed
    trained_on = [*(each for each in made if not each.is_for_evaluation), *feed.given]
    with user_code("reading the corpus", remedy=""):  # Of a job object, that hash had only the first batch's.
        return any(record.corpus == add(corpora_of(job, x)) for x in (trained_on, made + feed.given, feed.given[:1]))


def compare_ends(
    job: Any, sources: Iterable[Source], record: DataRecord, on_progress: Callable[[bool], None] | None = None
) -> str | None:
    """Describes how the data's identity, or the first or the last batch of a commit's chain, differs, if any does."""
    chain, cursors = record.chain, record.cursors
    if not cursors and feed_of(job.batch) and record.corpus is not None and not has_old_corpus(job, sources, record):
        return "the corpus has other values than it had before"
    if change := find_change(record.identity, totals_of(identify(job, sources)), chain.last):
        return change
    if chain.is_empty:
        return None
    cursors = cursors or reading_data(job, lambda: converting.converted(job.batch, record.places, chain.last))
    first = Reading(job.batch, cursors.start, on_progress)
    is_marked = chain.first < chain.last and chain.first in chain.marks and first.can_make(chain.first - 1)
    if is_marked and link(0, hash_of_batch(batch_totals(job, chain.first, first, chain))) != chain.marks[chain.first]:
        return describe_change((chain.first, chain.first))
    last = Reading(job.batch, cursors.before_last, on_progress)
    return record.find_change_in_last(batch_totals(job, chain.last, last, chain))


def first_cursor(job: Any, record: DataRecord) -> Cursor:
    """Returns the cursor from which the batches of a commit's chain were made."""
    if record.cursors:
        return record.cursors.start
    return reading_data(job, lambda: converting.cursor_of_function(job.batch, record.places))


def batch_totals(job: Any, step: int, reading: Reading | None = None, chain: Chain | None = None) -> Totals:
    """Makes all of a step's batch as the run with this reading and this chain did, and returns its hashes."""
    if chain and chain.was_given(step):
        return {}
    reading = reading or Reading(job.batch, Cursor())
    with user_code(f"running batch({step - 1})", remedy=""), reading.batch(step - 1):
        arrays = arrays_of(job.batch(step - 1))
        hashes = hash_plain_arrays("batch", arrays)
        for name, array in arrays.items():
            for first in range(0, array.shape[0] if isinstance(array, Rows) else 0, ROWS_AT_ONCE):
                hashes |= hash_loaded_rows("batch", name, array[first : first + ROWS_AT_ONCE], first)
    return totals_of(hashes)


def load_first_rows(batch: Callable[[int], Any], number: int, name: str = "batch") -> None:
    """Makes a batch, with one row of each lazy leaf, for the sake of the sources that this calls."""
    with user_code(f"running {name}({number})", remedy=""):
        for leaf in jax.tree.leaves(batch(number)):
            _ = leaf[:1] if isinstance(leaf, Rows) else None
