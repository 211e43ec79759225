"""Defines `TokenFiles`, which users import from meshcut.data."""

import bisect
import copy
import functools
import itertools
import math
import random
from collections.abc import Callable, Collection, Sequence
from typing import Any, Self

import numpy as np
import xxhash

from meshcut.data import packing
from meshcut.data.corpus import hash_dataset, hash_file, shuffled, stamp_of
from meshcut.data.cursor import Form
from meshcut.data.records import hash_record
from meshcut.data.sources import Indexed, Source, positive
from meshcut.data.stacking import Records, Rows
from meshcut.data.tokens.listing import Patterns, find_token_files
from meshcut.errors import BadInput
from meshcut.support.plain_numbers import as_annotated


class _Tokens(Rows):
    """One leaf of a batch, which loads many rows at once."""

    def __init__(self, shape: Sequence[int], name: str, read: Callable[[range], dict[str, np.ndarray]]) -> None:
        super().__init__(shape, np.int32, lambda row: read(range(row, row + 1))[name][0], same_everywhere=True)
        self._name, self._read = name, read

    def _load(self, numbers: range) -> np.ndarray:
        return self._read(numbers)[self._name].copy()  # The job may write to it.


class TokenFiles(Indexed):
    """Files of tokens: a source for a `Feed`, or with a batch size and a length a `batch` function.

    A batch has "inputs" and "targets", both int32[batch_size, length], with the targets one token ahead. With a
    `separator`, the token that ends each document, or in a Feed that has a length, it has "segments" and "positions"
    too.

    The files are those of nanoGPT, llm.c, Megatron or Dolma, or .npy arrays. One with no header or index holds raw
    tokens of `dtype`. They are cut into sequences, and each pass over them takes every sequence once, in a new order.
    That follows `seed`, and without a batch size the run's seed too. With `seed=None` the order is that of the files.
    A pattern may be a bucket's URL.
    """

    same_everywhere = True  # The hash of the corpus vouches for every row.

    def __init__(
        self,
        files: Patterns,
        batch_size: int | None = None,
        length: int | None = None,
        seed: int | None = 0,
        dtype: Any = None,
        *,
        separator: int | None = None,
        name: str | None = None,
    ) -> None:
        self.batch_size = None if batch_size is None else positive("batch_size", batch_size)
        self.name, self._seed, self.is_shuffled = name, seed, seed is not None
        self.follows_runs_seed = batch_size is None
        self._separator = None if separator is None else as_annotated("separator", separator, int)
        self._marks_documents = separator is not None
        self._files = found = find_token_files(files, dtype)
        self._paths = [file.path for file in found]
        self._dtype = np.uint16 if all(np.can_cast(file.dtype, np.uint16) for file in found) else np.int32
        self._stamps = {at: stamp_of(file.path) for at, file in enumerate(found) if not file.remote}
        self._hashes = {at: file.remote.found.version.e_tag for at, file in enumerate(found) if file.remote}
        self._given, self._length, self._block = files, 0, 0
        if length is not None:
            self._cut_into(positive("length", length), positive("length", length))
        super().__init__()

    def _cut_into(self, length: int, block: int) -> None:
        """Sets the length of a sequence, and how many adjacent tokens stay together in the shuffle."""
        self._length, self._block = length, block
        self._firsts = self._firsts_of(length, block)
        whole = self._firsts_of(length, length)[-1]
        if not whole:
            raise BadInput(f"No file of {self._given} has the {length + 1} tokens of one sequence. Check the path.")
        if self._firsts[-1] < whole / 2:
            raise BadInput(
                f"The schedule's lengths need blocks of {block} tokens, and those would leave out most of "
                f"{self._paths[0]} and the other files. Choose lengths that divide the longest."
            )

    def _firsts_of(self, length: int, block: int) -> list[int]:
        """Returns the number of each file's first sequence, and then the number of all."""
        return [0, *itertools.accumulate(file.count_sequences(block) * (block // length) for file in self._files)]

    def _as(self, length: int, block: int) -> Self:
        other = copy.copy(self)
        for name in ("like", "order_hash"):
            vars(other).pop(name, None)
        other._cut_into(length, block)
        return other

    @property
    def examples_a_pass(self) -> int:
        if not self._length:
            raise BadInput(
                f"Say how many tokens a row of {self._given} has, with length= on the TokenFiles or its Feed."
            )
        return self._firsts[-1]

    @property
    def sequences(self) -> int:
        """How many sequences a pass has."""
        return self.examples_a_pass

    @property
    def form(self) -> Form:
        size = self.examples_a_pass
        shuffle = [repr(self._seed), self._block, size * self._length] if self.is_shuffled else None
        return Form(size, 0, hash_record(shuffle) if shuffle else 0, self._length, self._block)

    def cut(self, lengths: Collection[int]) -> dict[int, Source]:
        if self._length and set(lengths) != {self._length}:
            raise BadInput(
                f"The TokenFiles of {self._given} have another length than their Feed. Give only the Feed's."
            )
        views = {length: self._as(length, math.lcm(*lengths) if self.is_shuffled else length) for length in lengths}
        for view in views.values():
            view._marks_documents = True
        return dict(views)

    def among(self, others: Sequence[Source]) -> Self:
        """Shuffles blocks that each of their lengths divides, so that all of them take the tokens in one order."""
        block = math.lcm(*(each._length for each in others if isinstance(each, TokenFiles) and self.has_order_of(each)))
        return self if block in (0, self._length) else self._as(self._length, block)

    def has_order_of(self, other: Source) -> bool:
        own = self._paths, self._seed, self._dtype
        return isinstance(other, TokenFiles) and (other._paths, other._seed, other._dtype) == own

    def is_apart_from(self, other: Source) -> bool:
        """Another seed asks for an order of its own."""
        return not isinstance(other, TokenFiles) or other._seed != self._seed or not {*other._paths} & {*self._paths}

    def taken_over(self, taken: int, form: Form) -> int:
        """A longer length skips the rest of a row that has been begun."""
        if self.is_shuffled or not form.length:
            return -(-taken * (form.length or self._length) // self._length)
        firsts = self._firsts_of(form.length, form.block)
        file = bisect.bisect_right(firsts, max(min(taken, firsts[-1]) - 1, 0), hi=len(self._files)) - 1
        begun = -(-(taken - firsts[file]) * form.length // self._length)
        return min(self._firsts[file] + begun, self._firsts[file + 1])

    def hash_corpus(self) -> int:
        """Returns a hash of every byte of every file. In a bucket, the store's own tag stands for those."""
        files = range(len(self._paths))
        for file in random.Random().sample(files, len(files)):  # So machines that share a cache share the work.
            self._hashes[file] = self._hashes.get(file) or hash_file(self._paths[file])
            self._require_unchanged(file)
        return xxhash.xxh3_64_intdigest(" ".join(self._hashes[file] for file in files).encode())

    def hash_records(self) -> int:
        return hash_record([self.hash_corpus(), repr(self._seed), [file.dtype.itemsize for file in self._files]])

    @functools.cached_property
    def order_hash(self) -> int:
        if not self._length:
            return self.hash_records()
        return hash_dataset([self.examples_a_pass, repr(self._seed), self._sequences([0], 0)[0].astype(np.int32)])

    @functools.cached_property
    def like(self) -> Any:
        return {name: leaf[0] for name, leaf in self._leaves_of(np.zeros((1, self.form.length + 1), np.int32)).items()}

    def records(self, positions: Sequence[int], seed: int) -> Sequence[Any]:
        leaves = self._read_leaves(positions, seed)
        return [{name: leaf[row] for name, leaf in leaves.items()} for row in range(len(positions))]

    def assemble(self, records: Records) -> Any:
        """If all rows are its own, they are not taken apart."""
        if (positions := records.positions) is None:
            return super().assemble(records)
        read = functools.cache(lambda rows: self._read_leaves([positions[row] for row in rows], records.run_seed))
        return {name: _Tokens((len(records), self._length), name, read) for name in self.like}

    def _read_leaves(self, positions: Sequence[int], seed: int) -> dict[str, np.ndarray]:
        return self._leaves_of(self._sequences(positions, seed))

    def _leaves_of(self, tokens: np.ndarray) -> dict[str, np.ndarray]:
        if self._marks_documents:
            return packing.rows_of(tokens, np.roll(tokens == self._separator, 1, axis=1))
        return {"inputs": tokens[:, :-1].astype(np.int32), "targets": tokens[:, 1:].astype(np.int32)}

    def _require_unchanged(self, file: int) -> None:
        path = self._paths[file]
        if file not in self._stamps or (stamp := stamp_of(path)) == self._stamps[file]:
            return
        if file not in self._hashes or self._hashes[file] != hash_file(path):
            raise BadInput(f"{path} has changed since the job was built. Put it back, or build the job again.")
        self._stamps[file] = stamp

    def _sequences(self, positions: Sequence[int], seed: int) -> np.ndarray:
        """Returns the sequences at these places in the order. Each file is opened and checked once."""
        count, per_block = self.examples_a_pass, self._block // self._length
        key = f"{self._seed} {seed}" if seed else self._seed
        wanted: dict[int, dict[int, int]] = {}
        for row, position in enumerate(positions):
            passes, index = divmod(position, count)
            if self.is_shuffled:
                block, within = divmod(index, per_block)
                index = shuffled(block, count // per_block, f"{key} {passes}") * per_block + within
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
        from meshcut.data.tokens.in_bucket import read_sequences  # It needs an extra.

        return dict(zip(rows, read_sequences(list(rows.values()), self._length), strict=True))

    def _read(self, file: int, numbers: list[int]) -> np.ndarray:
        try:
            return self._files[file].read_sequences(numbers, self._length)
        finally:  # A change may be why the read failed, or may have come during it.
            self._require_unchanged(file)
