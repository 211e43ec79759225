"""Finds and reads files of tokens in a bucket. Each is read in the version that it had when it was listed."""

import itertools
import re
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from meshcut.data.tokens.formats import INDEX_SUFFIXES, TokenFile, describe_file, matches_folder
from meshcut.data.tokens.kinds import require_one_kind
from meshcut.errors import BadInput
from meshcut.storage.cloud.cache import FETCH_THREADS, read_ranges
from meshcut.storage.cloud.client import Changed, advice
from meshcut.storage.cloud.paths import ObjectPath


def find_in_bucket(url: str, dtype: np.dtype[np.integer] | None) -> list[TokenFile]:
    """Describes the objects that a pattern, a folder or a prefix of Megatron's names."""
    try:
        owners = dict.fromkeys(_indexed_by(path) or path for path in _matching(url))
    except OSError as error:
        raise BadInput(f"Cannot list {url}: {error.strerror}. {advice(url)}") from None
    with ThreadPoolExecutor(FETCH_THREADS) as pool:
        files = list(pool.map(lambda path: describe_file(str(path), dtype, path)._replace(remote=path), owners))
    require_one_kind(url, files)
    if apart := [file.path for file in files if file.order == "F"]:
        raise BadInput(f"{apart[0]} is in Fortran order, which scatters each sequence. Save it in C order.")
    return files


def read_sequences(wanted: Sequence[tuple[TokenFile, int]], length: int) -> list[np.ndarray]:
    """Returns these numbered sequences of these files, which are all fetched at once."""
    try:
        data = read_ranges([(file.remote, *file.range_of(number, length)) for file, number in wanted if file.remote])
    except OSError as error:
        remedy = "Put it back, or build the job again." if isinstance(error, Changed) else advice(error.filename)
        raise BadInput(f"Cannot read tokens from {error.filename}: {error.strerror}. {remedy}") from None
    return [np.frombuffer(each, file.dtype) for each, (file, _) in zip(data, wanted, strict=True)]


def _matching(url: str) -> list[ObjectPath]:
    fixed = "/".join(itertools.takewhile(lambda name: not re.search(r"[*?[]", name), url.split("/")))
    folder, pattern = ObjectPath.reached(fixed), url[len(fixed) + 1 :] or "*"
    for path in ObjectPath(url), ObjectPath(f"{url}.idx"):
        if path.is_file():
            return [path]
    for inner in () if "**" in pattern else sorted(folder.glob_folders(pattern)):
        if "/." not in inner[len(fixed) :]:
            raise matches_folder(f"{fixed}/{pattern}", inner)
    if not (paths := sorted(path for path in folder.glob(pattern) if "/." not in str(path)[len(fixed) :])):
        raise BadInput(f"No file matches {url}. Check the path, or use ** to look into folders.")
    return paths


def _indexed_by(index: ObjectPath) -> ObjectPath | None:
    stems = {own: index.name.removesuffix(suffix) for own, suffix in INDEX_SUFFIXES.items()}
    owners = (index.with_name(stem + own) for own, stem in stems.items() if stem != index.name)
    return next(filter(ObjectPath.is_file, owners), None)
