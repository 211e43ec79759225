"""Defines `TokenFiles`, which users import from meshcut.data."""

import bisect
import copy
import functools
import itertools
import math
import os
import random
from collections.abc import Callable, Iterable, Sequence
from typing import Any, Self

import numpy as np
import xxhash
from msgspec.structs import replace

from meshcut.corpus import (
    Source,
    hash_dataset,
    hash_file,
    hashes_at_other_lengths,
    shuffled,
    stamp_of,
)
from meshcut.errors import BadInput
from meshcut.places import Order, Place
from meshcut.plain_numbers import as_annotated
from meshcut.rows import Rows
from meshcut.tokens.listing import Patterns, find_token_files

_TELLING_TOKENS = 1024
"""This much of its start tells a corpus from others of its size."""


class _TokenRows(Rows):
    """Some columns of a batch's sequences, which load many rows at once. The hash of the corpus vouches for them."""

    def __init__(self, shape: Sequence[int], sequences: Callable[[range], np.ndarray], columns: slice) -> None:
        self._block = block = lambda numbers: sequences(numbers)[:, columns].astype(np.int32)
        super().__init__(shape, np.int32, lambda row: block(range(row, row + 1))[0], same_everywhere=True)

    def _load(self, numbers: range) -> np.ndarray:
        return np.asarray(self._block(numbers))


class TokenFiles(Source):
    """A `batch` function for language models, which reads files of tokens.

    A batch has "inputs" and "targets", both int32[batch_size, length], with the targets one token ahead.
    The files are those of nanoGPT, llm.c, Megatron or Dolma, or .npy arrays. One with no header or index holds raw
    tokens of `dtype`. They are cut into sequences, and each pass over them takes every sequence
    once, in a new order. With `seed=None` the order is that of the files. A pattern may be a bucket's URL.
    """

    _working_state = ("_hand_over", "_hashes", "_stamps")
    _per_block = 1
    """How many adjacent sequences stay together in the shuffle."""

    def __init__(self, files: Patterns, batch_size: int, length: int, seed: int | None = 0, dtype: Any = None) -> None:
        batch_size, length = as_annotated("batch_size", batch_size, int), as_annotated("length", length, int)
        self._files = found = find_token_files(files, dtype)
        self._paths = [file.path for file in found]
        self._dtype = np.uint16 if all(np.can_cast(file.dtype, np.uint16) for file in found) else np.int32
        self._stamps = {at: stamp_of(file.path) for at, file in enumerate(found) if not file.remote}
        self._hashes = {at: file.remote.found.version.e_tag for at, file in enumerate(found) if file.remote}
        self._firsts = [0, *itertools.accumulate(file.count_sequences(length) for file in found)]
        self.batch_size, self._length, self._seed = batch_size, length, seed
        self.example_size = length
        self.sequences = self.examples_a_pass = self._firsts[-1]
        if not self.sequences:
            raise BadInput(f"No file of {files} has the {length + 1} tokens of one sequence. Check the path.")
        super().__init__()

    def hash_corpus(self) -> int:
        """Returns a hash of every byte of every file. In a bucket, the store's own tag stands for those."""
        files = range(len(self._paths))
        for file in random.Random().sample(files, len(files)):  # So machines that share a cache share the work.
            self._hashes[file] = self._hashes.get(file) or hash_file(self._paths[file])
            self._require_unchanged(file)
        return xxhash.xxh3_64_intdigest(" ".join(self._hashes[file] for file in files).encode())

    def hash_order(self) -> int:
        """Returns a hash of the shuffle and of its first sequence."""
        return hash_dataset([self.sequences, repr(self._seed), self._sequences([0])[0].astype(np.int32)])

    def hashes_before_growing(self) -> Iterable[tuple[int, int]]:
        first = self._sequences([0])[0].astype(np.int32)
        return hashes_at_other_lengths(self.sequences, "None", first) if self._seed is None else ()

    def describe_order(self) -> Order:
        """Files that are added to a shuffled corpus give it another order. Without a shuffle, it only grows."""
        sizes, block = [math.prod(file.shape) for file in self._files], int(self._per_block * self._length)
        corpus = hash_dataset([repr(self._seed), self._first_tokens(), [] if self._seed is None else sizes])
        return Order(
            hash_dataset([corpus, sizes, block]), (corpus, self.order_hash), block, int(self.sequences * self._length)
        )

    def order_at(self, position: int) -> Order:
        """Without a shuffle, a place also names the file that it has come to, since others may be added before that."""
        if self._seed is not None:
            return self.order
        file = bisect.bisect_right(self._firsts, max(position // self._length - 1, 0) % self.sequences) - 1
        return replace(self.order, kin=(*self.order.kin, self._mark(file)))

    def _mark(self, file: int) -> int:
        return xxhash.xxh3_64_intdigest(os.fsencode(os.path.basename(self._paths[file])), self.order.kin[0] ^ file)

    def _first_tokens(self) -> np.ndarray:
        file = next(file for file in self._files if math.prod(file.shape) > 1)
        length = self._length if file.shape[1:] else min(file.shape[0] - 1, _TELLING_TOKENS)
        if not file.remote:
            return np.asarray(file.read_sequences([0], length)[0], np.int64)
        from meshcut.tokens.in_bucket import read_sequences  # It needs an extra.

        return np.asarray(read_sequences([(file, 0)], length)[0], np.int64)

    def take_over(self, place: Place) -> int:
        block = place.order.block
        if place.order.hash == self.order.hash or (self._seed is not None and block == self.order.block):
            return super().take_over(place)
        if self._seed is not None:
            raise BadInput(
                f"The run has shuffled {self._paths[0]} and any other files in blocks of {block} tokens, and these "
                f"lengths need blocks of {self.order.block}. That order would repeat tokens that the run has trained "
                "on. Give the source with the new length another `seed`, and it begins a pass of its own."
            )
        firsts = [0, *itertools.accumulate(file.count_sequences(block) * block for file in self._files)]
        passes, token = self._passes_at(place, firsts[-1])
        file = bisect.bisect_right(firsts, max(min(token, firsts[-1]) - 1, 0), hi=len(self._files)) - 1
        is_renamed = place.order.length == firsts[-1]
        if place.order.kin[2:3] not in ((), (self._mark(file),)) and not is_renamed and token <= firsts[-1]:
            raise BadInput(
                f"Files have been added or removed before {self._paths[file]}, where the run's place now lies, so it "
                "would repeat or skip tokens. List the old files first, in their old order, and then the new ones."
            )
        sequence = self._firsts[file] - (firsts[file] - token) // self._length
        return passes * self.sequences + min(sequence, self._firsts[file + 1])

    def among(self, others: list[Source]) -> Self:
        """Shuffles blocks that each of their lengths divides, so that all of them take the tokens in one order."""
        files = (each for each in others if isinstance(each, TokenFiles))
        relatives = [
            each for each in files if (each._paths, each._seed, each._dtype) == (self._paths, self._seed, self._dtype)
        ]
        if (block := math.lcm(*(each._length for each in relatives))) == self._length:
            return self
        shared = copy.copy(self)
        for name in ("order", "order_hash"):
            vars(shared).pop(name, None)
        shared._per_block = block // self._length
        counts = (file.count_sequences(block) * shared._per_block for file in self._files)
        shared._firsts = [0, *itertools.accumulate(counts)]
        shared.sequences = shared._firsts[-1]
        if shared.sequences < self.sequences / 2:
            raise BadInput(
                f"The schedule's lengths need blocks of {block} tokens, and those would leave out most of "
                f"{self._paths[0]} and the other files. Choose lengths that divide the longest."
            )
        Source.__init__(shared)
        return shared

    def _require_unchanged(self, file: int) -> None:
        path = self._paths[file]
        if file not in self._stamps or (stamp := stamp_of(path)) == self._stamps[file]:
            return
        if file not in self._hashes or self._hashes[file] != hash_file(path):
            raise BadInput(f"{path} has changed since the job was built. Put it back, or build the job again.")
        self._stamps[file] = stamp

    def __call__(self, step: int) -> dict[str, Rows]:
        shape, positions = (self.batch_size, self._length), self._positions(step)
        sequences = functools.cache(lambda rows: self._sequences([positions[row] for row in rows]))
        return {
            "inputs": _TokenRows(shape, sequences, slice(None, -1)),
            "targets": _TokenRows(shape, sequences, slice(1, None)),
        }

    def _sequences(self, positions: Sequence[int]) -> np.ndarray:
        """Returns the sequences at these places in the order. Each file is opened and checked once."""
        wanted: dict[int, dict[int, int]] = {}
        for row, position in enumerate(positions):
            passes, index = divmod(position, self.sequences)
            if self._seed is not None:
                block, within = divmod(index, size := self._per_block)
                index = shuffled(block, self.sequences // size, f"{self._seed} {passes}") * size + within
            file = bisect.bisect_right(self._firsts, index) - 1
            wanted.setdefault(file, {})[row] = index - self._firsts[file]
        sequences = np.empty((len(positions), self._length + 1), self._dtype)
        fetched = self._fetch(wanted)
        for file, numbers in wanted.items():
            is_remote = self._files[file].remote
            tokens = np.array([fetched[row] for row in numbers]) if is_remote else self._read(file, [*numbers.values()])
            if not np.can_cast(tokens.dtype, np.int32) and (beyond := tokens[tokens != tokens.astype(np.int32)]).size:
                path = self._paths[file]
                raise BadInput(f"{path} has the token {beyond[0]}, which int32 cannot hold. Check its dtype.")
            sequences[list(numbers)] = tokens
        return sequences

    def _fetch(self, wanted: dict[int, dict[int, int]]) -> dict[int, np.ndarray]:
        """Returns the rows that are in buckets."""
        files = ((self._files[file], numbers) for file, numbers in wanted.items())
        rows = {row: (file, number) for file, numbers in files if file.remote for row, number in numbers.items()}
        if not rows:
            return {}
        from meshcut.tokens.in_bucket import read_sequences  # It needs an extra.

        return dict(zip(rows, read_sequences(list(rows.values()), self._length), strict=True))

    def _read(self, file: int, numbers: list[int]) -> np.ndarray:
        try:
            return self._files[file].read_sequences(numbers, self._length)
        finally:  # A change may be why the read failed, or may have come during it.
            self._require_unchanged(file)
