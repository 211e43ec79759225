"""`meshcut.tokenize` turns text into files for `TokenFiles`, as the command of the same name does."""

import codecs
import collections
import contextlib
import importlib.util
import multiprocessing
import os
import signal
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from meshcut.commits.disk import Disk
from meshcut.data.tokens.listing import Patterns, matching_files
from meshcut.errors import BadInput, MeshcutError
from meshcut.storage.kinds import refuse_url
from meshcut.support.plain_numbers import as_annotated
from meshcut.system.processes import die_with_parent
from meshcut.weights.export import draft_of, export_destination, put_in_place

if TYPE_CHECKING:
    from meshcut.data.tokens.documents import Chunk
    from meshcut.data.tokens.encoding import Encoder

_CHUNKS_AHEAD = 4
"""How many chunks may wait for each process."""

_encoder: "Encoder"
"""The tokenizer of a process of the pool."""


class Tokenized(NamedTuple):
    """What `tokenize` has written."""

    documents: int
    tokens: int
    files: int
    dtype: str


def tokenize(
    files: Patterns,
    out_dir: str | Path,
    tokenizer: str | Path,
    *,
    field: str = "text",
    format: str | None = None,
    encoding: str = "utf-8",
    separator: str | None = None,
    processes: int | None = None,
    progress: Callable[[int, int], None] = lambda done_bytes, total_bytes: None,
) -> Tokenized:
    """Tokenises documents into a new folder of .npy files, which appears only once all of it is on disk.

    The same documents in the same order give the same bytes, however many processes there are.

    Args:
        files: A pattern, a folder or a list of those. They are Parquet, or else text or JSON Lines, which may be
            compressed with gzip, Zstandard, xz or bzip2.
        out_dir: The folder to create. It may exist if it is empty.
        tokenizer: A model on the Hugging Face Hub, a folder with its files, or a tokenizer.json.
        field: The key of the text in each line of JSON, or its column in Parquet.
        format: "jsonl" for a document on each line, or "text" for one in each file. By default the suffix says.
        encoding: The encoding of the files.
        separator: The token that follows each document, or "" for none. By default it is the tokenizer's `eos_token`.
        processes: How many processes tokenise. By default there is one for each core.
        progress: A function that is told how many of the files' bytes have been read.
    """
    if not importlib.util.find_spec("transformers"):
        raise BadInput("Tokenising needs an extra. Run: pip install 'meshcut[tokenize]'")
    from meshcut.data.tokens import documents

    if format not in (None, *documents.FORMATS):
        raise BadInput(f"--format is {format!r}. Choose among: {', '.join(documents.FORMATS)}.")
    processes = as_annotated("processes", processes, int | None)
    patterns = [files] if isinstance(files, str | os.PathLike) else files
    paths = [path for pattern in patterns for path in matching_files(os.fspath(pattern))]
    destination, codec = _destination(out_dir), _codec(encoding)
    total_bytes, done_bytes, count = sum(os.path.getsize(path) for path in paths if os.path.exists(path)), 0, 0
    from meshcut.data.tokens.encoding import (  # This takes seconds, so it follows the quick checks.
        Encoder,
        write_tokens,
    )

    def advance(size: int) -> None:
        nonlocal done_bytes
        progress(done_bytes := done_bytes + size, max(total_bytes, done_bytes))  # A pipe has no size.

    def counted(encoded: Iterable[tuple[np.ndarray, int]]) -> Iterator[np.ndarray]:
        nonlocal count
        for tokens, ended in encoded:
            count += ended
            yield tokens

    encoder = Encoder(os.fspath(tokenizer), separator)
    chunks = (chunk for path in paths for chunk in documents.read_chunks(path, format, field, codec, advance))
    try:
        with _pool(encoder, processes or len(os.sched_getaffinity(0))) as encode, _new_folder(destination) as draft:
            tokens, written = write_tokens(draft, counted(encode(chunks)), encoder.dtype)
            if not tokens:
                raise BadInput(
                    f"There is no text in {paths[0]}{' or the other files' * (len(paths) > 1)}. Name others."
                )
    except OSError as error:
        raise MeshcutError(f"Cannot write {destination}: {error.strerror}. Choose another place.") from None
    except BrokenProcessPool:
        raise MeshcutError("A process was killed while it tokenised. If memory ran out, lower --processes.") from None
    return Tokenized(count, tokens, written, encoder.dtype.name)


def _codec(encoding: str) -> str:
    try:
        return "utf-8-sig" if codecs.lookup(encoding).name == "utf-8" else encoding
    except LookupError:
        raise BadInput(f"There is no encoding {encoding!r}. Name one such as utf-16 or cp1252.") from None


def _destination(out_dir: str | Path) -> Path:
    refuse_url(out_dir)
    path = export_destination(Path(out_dir))
    if path.is_file() or os.path.ismount(path) or path == Path.cwd() or (path.is_dir() and os.listdir(path)):
        raise BadInput(f"{out_dir} is in use, and the tokens would replace it. Name a new or empty folder, last.")
    return path


@contextlib.contextmanager
def _new_folder(path: Path) -> Iterator[Path]:
    """Yields a hidden folder, which becomes `path` if the block ends well."""
    path.parent.mkdir(0o775, parents=True, exist_ok=True)
    with draft_of(path) as draft:
        draft.mkdir(0o775)
        yield draft
        Disk().sync_directory(draft)
        put_in_place(draft, path)


@contextlib.contextmanager
def _pool(encoder: "Encoder", size: int) -> Iterator[Callable[[Iterable["Chunk"]], Iterator[tuple[np.ndarray, int]]]]:
    """Yields a function that encodes chunks in order. Unlike `Executor.map`, it reads only a few ahead."""

    def encode(chunks: Iterable["Chunk"]) -> Iterator[tuple[np.ndarray, int]]:
        waiting: collections.deque[Future[tuple[np.ndarray, int]]] = collections.deque()
        for chunk in chunks:
            waiting.append(pool.submit(_encode, chunk))
            if len(waiting) > _CHUNKS_AHEAD * size:
                yield waiting.popleft().result()
        yield from (each.result() for each in waiting)

    # A forked process has the tokenizer already, and importing Transformers again would take seconds in each.
    pool = ProcessPoolExecutor(size, multiprocessing.get_context("fork"), _begin, (encoder,))
    try:
        yield encode
    finally:
        pool.shutdown(cancel_futures=True)


def _begin(encoder: "Encoder") -> None:
    global _encoder
    _encoder = encoder
    die_with_parent()
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    os.environ["TOKENIZERS_PARALLELISM"] = "false"


def _encode(chunk: "Chunk") -> tuple[np.ndarray, int]:
    return _encoder.encode(chunk)
