"""Reads initial weights from safetensors or Orbax, for `--init-from`. Each worker reads only its own blocks.

The command lists the arrays once, and takes a checksum of each. Workers go by that list, and not by what they find at
the path, where another machine may have an older or unfinished copy.
"""

import contextlib
import math
import socket
from collections.abc import Collection, Iterator, Mapping, Sequence
from functools import cache, partial
from itertools import accumulate, pairwise
from pathlib import Path
from typing import NamedTuple, Protocol, cast

import ml_dtypes
import numpy as np
import xxhash

from meshcut.commits.disk import Disk
from meshcut.commits.failures import Unreachable
from meshcut.commits.records import InitialArray, InitialWeights
from meshcut.commits.retries import with_retries
from meshcut.commits.schema import LeafLike
from meshcut.errors import BadInput
from meshcut.job.weights import Weights
from meshcut.sharding import boxes
from meshcut.storage.files import AnyPath, any_path
from meshcut.storage.permissions import refuse_if_exposed, refuse_if_planted
from meshcut.weights.safetensors_arrays import FileArray
from meshcut.weights.weight_files import Listing, StoredArray, find_layout, list_arrays, some
from meshcut.weights.weight_names import is_ignored, name_in_state, pair_names

_COMPARED_ELEMENTS = 1 << 25


class Typed(Protocol):
    """The type of a leaf, as it is stored."""

    @property
    def shape(self) -> tuple[int, ...]:
        """The shape of the whole array."""

    @property
    def dtype(self) -> object:
        """Its dtype, or the name of that."""


class NamedArray(NamedTuple):
    """A stored array, with the name that it has in its source."""

    source: Weights
    name: str
    array: StoredArray

    def __str__(self) -> str:
        return f"{self.name} of {self.source.path}"

    @property
    def location(self) -> tuple[AnyPath, int | str, tuple[int, ...]]:
        """It is the same for an array's aliases, and for one file under several prefixes."""
        return self.array.path, self.array.place, self.array.shape

    def fits(self, leaf: Typed) -> bool:
        """Returns whether the array has the leaf's shape, and a dtype of the same kind."""
        return self.array.shape == leaf.shape and _kind(self.array.dtype) == _kind(str(leaf.dtype))

    def agrees_with(self, other: "NamedArray") -> bool:
        """Returns whether two arrays are equal, or one is the other rounded. It reads them if they are stored apart."""
        if self.location == other.location:
            return True
        if not self.fits(other.array) or _kind(self.array.dtype) == "unknown":
            return False
        dtype = min((np.dtype(each.array.dtype) for each in (self, other)), key=lambda each: each.itemsize)
        for box in boxes.strips(boxes.whole(self.array.shape), _COMPARED_ELEMENTS):
            first, second = (np.empty(boxes.extents(box), dtype) for _ in range(2))
            self.array.read(box, first)
            other.array.read(box, second)
            if boxes.raw_bytes(first) != boxes.raw_bytes(second):
                return False
        return True


class WeightChoice:
    """Chooses a stored array for each leaf of a state that has one, from the headers of any number of sources."""

    def __init__(self, leaves: Mapping[str, Typed]) -> None:
        self.leaves = leaves
        self.arrays: dict[str, NamedArray] = {}
        """The array for each leaf that is to be loaded."""
        self.passed_over: list[str] = []
        """The files that lie beside a model's own."""
        self._offered: list[NamedArray] = []
        self.paired: list[NamedArray] = []
        """The arrays that have a leaf, even if another source takes precedence for it."""
        self._listings: dict[str, Listing] = {}
        self._stamps: dict[str, str] = {}

    def add(self, sources: Sequence[Weights]) -> None:
        """Adds sources that must agree with each other. They do not replace what earlier calls have chosen."""
        chosen: dict[str, NamedArray] = {}
        for source in sources:
            for leaf, found in self._pair(source).items():
                if not chosen.setdefault(leaf, found).agrees_with(found):
                    raise BadInput(
                        f"{leaf} would be both {chosen[leaf]} and {found}, which differ. Give each source its own "
                        "PREFIX=, or leave the array out of one."
                    )
        for leaf, found in chosen.items():
            if not self.arrays.setdefault(leaf, found).fits(wanted := self.leaves[leaf]):
                stored = self.arrays[leaf].array
                raise BadInput(
                    f"{leaf} is {stored.dtype}{list(stored.shape)} in {self.arrays[leaf].source.path}, and "
                    f"{wanted.dtype}{list(wanted.shape)} in the job. Make them agree, or leave it to `init` with "
                    f"--ignore-weights '{self.arrays[leaf].name}'."
                )

    def _pair(self, source: Weights) -> dict[str, NamedArray]:
        arrays, aliases = listing = self._list(source.path)
        pairs = pair_names(source, listing, self.leaves)
        if not pairs and source.leaves is None:
            names = [name_in_state(source, name) for name in arrays]
            raise BadInput(
                f"No array in {source} has the name of a leaf of the state. It has {some(names)}, and the state has "
                f"{some(list(self.leaves))}. To load them under a prefix, write it as PREFIX=PATH. "
                "For other names, add --rename REGEX=TEXT."
            )
        paired = {leaf: NamedArray(source, name, arrays[aliases.get(name, name)]) for leaf, name in pairs.items()}
        self.paired += paired.values()
        if source.leaves is None:
            self._offered += (NamedArray(source, *each) for each in arrays.items() if not is_ignored(source, each[0]))
        return paired

    def narrowed(self, source: Weights) -> Weights:
        """Returns a source that gives just those of this one's leaves which the state has, and has no array for yet."""
        pairs = pair_names(source, self._list(source.path), self.leaves) if source.leaves is None else source.leaves
        wanted = {leaf: name for leaf, name in pairs.items() if leaf in self.leaves and leaf not in self.arrays}
        return Weights(source.path, source.prefix, leaves=wanted)

    def stored(self, source: Weights) -> dict[str, StoredArray]:
        """Returns all the arrays at a source's path."""
        return self._list(source.path).arrays

    def _list(self, path: str) -> Listing:
        if path not in self._listings:
            if isinstance(found := any_path(path, is_new=True), Path):
                refuse_if_exposed(found := found.expanduser(), may_be_missing=True)
            with _unchanged((), Disk()):
                layout = find_layout(found)
            with _unchanged(list(map(str, layout.parts)), Disk()) as stamps:
                self._listings[path] = list_arrays(layout)
            self._stamps |= stamps
            self.passed_over += layout.passed_over
        return self._listings[path]

    def unused(self) -> list[NamedArray]:
        """Returns the arrays that are no leaf's, other than those which the user has said to ignore."""
        used = {each.location for each in self.paired}
        return list({each.location: each for each in self._offered if each.location not in used}.values())

    def has_values_of(self, recorded: InitialWeights | None, name: str) -> bool:
        """Returns whether a leaf's array is the recorded one. It is read unless its file is known to be untouched."""
        known = recorded and (recorded.arrays.get(name) or recorded.absent.get(name))
        if not (recorded and known and name in self.arrays):
            return False
        array = self.arrays[name].array
        is_in_place = name in recorded.arrays and (str(array.path), array.place) == (known.path, known.place)
        if (array.shape, array.dtype) != (known.shape, known.dtype):
            return False
        if is_in_place and self._is_untouched(known.path, recorded):
            return True
        with _unchanged((), Disk()):
            return _describe(array).checksum == known.checksum

    def has_all(self, path: str, recorded: InitialWeights, names: Collection[str]) -> bool:
        """Returns whether a source has these leaves' arrays. Files that are known to be untouched are not read."""
        stored = self._list(path).arrays.values()
        untouched = {(str(one.path), one.place) for one in stored if self._is_untouched(str(one.path), recorded)}
        wanted = [(recorded.absent | recorded.arrays)[name] for name in names]
        moved = {(one.shape, one.checksum) for one in wanted if (one.path, one.place) not in untouched}
        shapes = {shape for shape, _ in moved}
        with _unchanged((), Disk()):
            return moved <= {(one.shape, _describe(one).checksum) for one in stored if one.shape in shapes}

    def _is_untouched(self, path: str, recorded: InitialWeights) -> bool:
        return self._stamps[path] == recorded.stamps.get(path)

    def describe(self, given: tuple[Weights, ...]) -> InitialWeights:
        """Reads every chosen array, and returns what workers need to load the same. `given` are the flags' sources."""
        arrays = {leaf: found.array for leaf, found in self.arrays.items()}
        stamps = {path: self._stamps[path] for path in sorted({str(array.path) for array in arrays.values()})}
        with _unchanged(stamps, Disk(), stamps):
            described = {leaf: _describe(array, leaf, str(self.leaves[leaf].dtype)) for leaf, array in arrays.items()}
        tables = {leaf: table for leaf, array in arrays.items() if (table := array.table)}
        ranges = dict(zip(tables, pairwise(accumulate(map(len, tables.values()), initial=0)), strict=True))
        return InitialWeights(given, described, stamps, ranges, memoryview(b"".join(tables.values())))


def read_block(array: StoredArray, leaf: LeafLike, rank: int, out: np.ndarray) -> None:
    """Reads the block of the leaf that `rank` holds into the front of `out`."""
    if array.shape != leaf.shape:
        raise BadInput(f"{leaf.name} has another shape than the run's weights for it. Give --init-from again.")
    array.read(leaf.sharding.box(leaf.shape, rank), out)


@contextlib.contextmanager
def reopen_weights(initial: InitialWeights, disk: Disk) -> Iterator[dict[str, StoredArray]]:
    """Opens the arrays that the command described, and raises BadInput unless this machine has the same values."""
    with _unchanged(initial.stamps, disk) as stamps:
        arrays: dict[str, StoredArray] = {}
        paths = {path: any_path(path) for path in stamps}
        for name, array in initial.arrays.items():
            path = paths[array.path]
            if isinstance(array.place, int):
                arrays[name] = FileArray(path, array.place, array.shape, array.dtype, disk)
            else:
                from meshcut.weights.zarr_chunks import ChunkedArray  # It needs meshcut[orbax].

                table = cast(memoryview, initial.table_data)[slice(*initial.tables[name])]
                arrays[name] = ChunkedArray(Path(array.path), array.place, array.shape, array.dtype, table, disk)
            if stamps[array.path] != initial.stamps[array.path] and _describe(arrays[name]) != array:
                raise BadInput(
                    f"{name} in {path} has other values on {socket.gethostname()} than when the command read it. "
                    "Give every machine the same weights, and start the run again."
                )
        yield arrays


def _describe(array: StoredArray, leaf: str = "", dtype: str | None = None) -> InitialArray:
    """Reads a whole array for its checksum, and raises BadInput if it has a value that the leaf cannot hold."""
    checksum, may_lose = xxhash.xxh3_128(), dtype is not None and not _holds_every(array.dtype, dtype)
    for piece in array.pieces():
        checksum.update(piece)
        if dtype and may_lose and (lost := _unfit(np.frombuffer(piece, array.dtype), dtype)).size:
            raise BadInput(
                f"{leaf} has the value {lost[0]} in {array.path}, which the job's {dtype} cannot hold. "
                "Give the leaf a wider dtype, or convert the weights yourself."
            )
    return InitialArray(str(array.path), array.place, array.shape, array.dtype, checksum.hexdigest())


@cache
def _holds_every(stored: str, dtype: str) -> bool:
    """Tells whether a dtype is known to hold all values of another. Those of a narrow one are all tried."""
    if stored == dtype or np.dtype(stored).itemsize > 2:
        return stored == dtype
    return not _unfit(np.arange(1 << 16, dtype=np.uint16).view(stored), dtype).size


def _unfit(values: np.ndarray, dtype: str) -> np.ndarray:
    """Returns the values that a dtype cannot hold, even rounded.

    Those are the ones beyond its range, and any NaN or infinity that it has no code for. A cast would wrap them, make
    them infinite or NaN, or take the nearest number, depending on the dtype.
    """
    values = boxes.widened(values)
    if _kind(dtype) == "int":
        limits = ml_dtypes.iinfo(dtype)
        return values[(values < int(limits.min)) | (values > int(limits.max))]
    with np.errstate(all="ignore"):
        converted, largest = boxes.widened(values.astype(dtype)), ml_dtypes.finfo(dtype)
        is_kept = np.where(np.isnan(values), np.isnan(converted), converted == values)
        is_rounded = np.isfinite(values) & np.isfinite(converted)
        if _kind(dtype) == "float":
            half_step = math.ldexp(float(largest.eps) / 4, math.frexp(float(largest.max))[1])
            is_rounded &= np.abs(values) <= np.float64(float(largest.max) + half_step)
    return np.extract(~(is_kept | is_rounded), values)


@contextlib.contextmanager
def _unchanged(
    paths: Collection[str], disk: Disk, earlier: Mapping[str, str] | None = None
) -> Iterator[dict[str, str]]:
    """Yields each path's stamp, and raises BadInput if a path is missing, or is written to before the block ends."""

    def stamps() -> dict[str, str]:
        return {path: with_retries(partial(disk.read_through, partial(_stamp, any_path(path)))) for path in paths}

    try:
        yield (before := stamps())
        if changed := [path for path, stamp in stamps().items() if stamp != (earlier or before)[path]]:
            raise BadInput(f"{changed[0]} changed while it was being read. Start the run again.")
    except (FileNotFoundError, NotADirectoryError, PermissionError) as error:
        raise BadInput(
            f"Cannot read the weights on {socket.gethostname()}: {error}. They must be at that path on every machine."
        ) from None
    except OSError as error:
        raise Unreachable(f"cannot read the weights: {error}") from None


def _stamp(path: AnyPath) -> str:
    if not isinstance(path, Path):
        return path.found.version.e_tag
    refuse_if_planted(path)
    files = (file.stat() for file in (path, *sorted(path.rglob("*"))))
    described = [(file.st_ino, file.st_size, file.st_mtime_ns, file.st_ctime_ns) for file in files]
    return xxhash.xxh3_64_hexdigest(repr(described).encode())


def _kind(dtype: str) -> str:
    """Returns a dtype's kind. Weights are converted only within a kind, as from bfloat16 to float32."""
    return next((kind for kind in ("unknown", "float", "int", "complex") if kind in dtype), dtype)
