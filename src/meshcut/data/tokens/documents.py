"""Reads text and JSON Lines, compressed or not, and Parquet, as chunks that can be tokenised apart from each other."""

import bz2
import gzip
import io
import json
import lzma
import re
import zlib
from collections.abc import Callable, Iterator
from pathlib import PurePath
from typing import IO, Any, NamedTuple

import zstandard

from meshcut.data.tokens import parquet
from meshcut.data.tokens.sniffing import refuse_other_formats, refuse_placeholder
from meshcut.errors import BadInput

FORMATS = ("text", "jsonl")
CHUNK_CHARACTERS = 1 << 18
"""The size of a chunk. The tokenizer needs about a hundred times this in memory."""

_CONTEXT_CHARACTERS = 256
_JSON_SUFFIXES = {".jsonl", ".json", ".ndjson", ".jsonlines"}
_TABLE_SUFFIXES = {".csv", ".tsv"}
_LAST_CUTS = [re.compile(f".*{cut}", re.DOTALL) for cut in (r"\w(?=\s)", r"\S\n(?=\w)", r"\w(?=[^\w\s]+\n)")]
"""Where tokenizers split anyway, surest first: before a space, at a line's start, and before a line's last stop."""


class Piece(NamedTuple):
    """A document, or a part of a long one."""

    text: str
    before: str = ""
    """The end of the part before, if there is one. A tokenizer may treat the start of a text specially."""
    is_last: bool = True


class Lines(NamedTuple):
    """Consecutive lines of a file of JSON Lines. Each has one document."""

    path: str
    first_number: int
    lines: list[str]
    field: str

    def pieces(self) -> Iterator[Piece]:
        """Parses the lines. Blank ones and empty documents are passed over."""
        for number, line in enumerate(self.lines, self.first_number):
            try:
                if line.strip() and (text := self._text_of(line)):
                    yield Piece(text)
            except ValueError as error:
                raise BadInput(f"{self.path}:{number}: {error}.") from None

    def _text_of(self, line: str) -> str:
        if line.lstrip().startswith("["):
            raise ValueError("this is a JSON array. Each line must be one object, as `jq -c '.[]'` writes them")
        try:
            record = json.loads(line.lstrip("\ufeff"), strict=False)  # Files that were joined each have their mark.
        except json.JSONDecodeError as error:
            problem = f"{error.msg.removesuffix(' at')} at column {error.pos + 1}"
            raise ValueError(f"this is not JSON ({problem}). Each line must be one whole object") from None
        if not isinstance(record, dict):
            raise ValueError(f"this is a {type(record).__name__}. Each line must be one object")
        if self.field not in record:
            raise ValueError(f'there is no "{self.field}" among {", ".join(record)[:200]}. Name the text with --field')
        if not isinstance(text := record[self.field], str):
            raise ValueError(f'"{self.field}" is {json.dumps(text)[:60]}. It must be a string')
        try:
            text.encode()
        except UnicodeEncodeError as error:
            raise ValueError(f"{text[error.start]!a} is half of a surrogate pair. Remove it") from None
        return text


class Texts(NamedTuple):
    """Consecutive documents of a table."""

    texts: list[str]

    def pieces(self) -> Iterator[Piece]:
        """Empty documents are passed over."""
        return (Piece(text) for text in self.texts if text)


Chunk = Piece | Lines | Texts


def read_chunks(
    path: str, format: str | None, field: str, encoding: str, advance: Callable[[int], None]
) -> Iterator[Chunk]:
    """Yields a file's chunks in order, and calls `advance` with the number of its bytes that each has taken.

    A file of text is one document. Parquet is known by its first bytes. For others, the `format` or the name tells.
    """
    suffixes = {suffix.lower() for suffix in PurePath(path).suffixes[-2:]}
    try:
        if parquet.is_parquet(path):
            yield from _grouped(parquet.read_texts(path, field, advance))
            return
        if not format and suffixes & _TABLE_SUFFIXES:
            raise ValueError("it is a table. Convert it to JSON Lines, or give --format text to take it as it is")
        with (
            open(path, "rb") as opened,
            io.BufferedReader(stored := _Counted(opened)) as buffered,
            io.TextIOWrapper(_decompressed(path, buffered), encoding) as file,
        ):
            if format == "jsonl" or (not format and suffixes & _JSON_SUFFIXES):
                chunks: Iterator[Chunk] = _lines(file, path, field)
            else:
                chunks = _parts(file, may_be_json=format == "text")
            position = 0
            for chunk in chunks:
                advance(-position + (position := stored.count))
                yield chunk
    except UnicodeError as error:
        raise BadInput(f"{path} is not text in that encoding: {error}. Name its own with --encoding.") from None
    except (OSError, EOFError, zlib.error, lzma.LZMAError, zstandard.ZstdError) as error:
        raise BadInput(f"Cannot read {path}: {error}. Check that it is whole.") from None
    except ValueError as error:
        raise BadInput(f"Cannot tokenize {path}: {error}.") from None


class _Counted(io.RawIOBase):
    """Makes a pipe read like a file: it knows how far it has come, and gives few bytes only at its end."""

    def __init__(self, file: io.BufferedReader) -> None:
        self._file, self.count = file, 0

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        self.count += (count := self._file.readinto(buffer))
        return count


def _decompressed(path: str, stored: "io.BufferedReader[_Counted]") -> Any:
    openers: dict[bytes, Callable[[IO[bytes]], Any]] = {
        rb"\x1f\x8b": gzip.open,
        rb"BZh[1-9](1AY&SY|\x17rE8P\x90)": bz2.open,
        rb"\xfd7zXZ\0": lzma.open,
        rb"\x28\xb5\x2f\xfd|[\x50-\x5f]\x2a\x4d\x18": lambda file: io.BufferedReader(_Zstandard(file)),
    }
    file = next((opener(stored) for magic, opener in openers.items() if re.match(magic, stored.peek(16))), stored)
    refuse_placeholder(head := file.peek(512))
    refuse_other_formats(path, head, may_be_text=True, advice="Give text, JSON Lines, or Parquet as a plain file")
    return file


class _Zstandard(io.RawIOBase):
    """Decompresses frame after frame. The library's own reader takes a file that is cut off for a shorter one."""

    def __init__(self, stored: IO[bytes]) -> None:
        self._stored, self._ready = stored, io.BytesIO()
        self._frame = zstandard.ZstdDecompressor(max_window_size=1 << 31).decompressobj()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while not (count := self._ready.readinto(buffer)):
            if not (data := self._frame.unused_data or self._stored.read(1 << 16)):
                if self._frame.eof:
                    return 0
                raise EOFError("it ends within a frame")
            if self._frame.eof:
                self._frame = zstandard.ZstdDecompressor(max_window_size=1 << 31).decompressobj()
            self._ready = io.BytesIO(self._frame.decompress(data))
        return count


def _lines(file: IO[str], path: str, field: str) -> Iterator[Lines]:
    number = 1
    while lines := file.readlines(CHUNK_CHARACTERS):
        yield Lines(path, number, lines, field)
        number += len(lines)


def _grouped(texts: Iterator[str]) -> Iterator[Texts]:
    group: list[str] = []
    characters = 0
    for text in texts:
        group.append(text)
        characters += len(text) + 1
        if characters >= CHUNK_CHARACTERS:
            yield Texts(group)
            group, characters = [], 0
    yield Texts(group)


def _parts(file: IO[str], may_be_json: bool) -> Iterator[Piece]:
    """Cuts a text only at one of `_LAST_CUTS`."""
    before, text = "", file.read(CHUNK_CHARACTERS)
    if "\0" in text:
        raise ValueError("it has NUL characters. If it is text at all, name its encoding with --encoding")
    if not may_be_json and re.match(r'\s*\{\s*"[^"\n]*"\s*:', text):
        raise ValueError("it is named like text, but begins with JSON. Give --format jsonl or --format text")
    while more := file.read(CHUNK_CHARACTERS):
        cuts = (cut.match(text, max(len(text) - CHUNK_CHARACTERS, 0)) for cut in _LAST_CUTS)
        if word := next(filter(None, cuts), None):
            yield Piece(text[: word.end()], before, is_last=False)
            before, text = text[: word.end()][-_CONTEXT_CHARACTERS:], text[word.end() :]
        text += more
    if text:
        yield Piece(text, before)
