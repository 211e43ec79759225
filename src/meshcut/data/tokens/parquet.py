"""Reads one column of a Parquet file as documents, in memory that does not grow with the file."""

import importlib.util
import os
from collections.abc import Callable, Iterator

_MAGIC = b"PAR1\x15"
"""The last byte begins a page's header or the footer, and is in no text."""
_ROWS_AT_ONCE = 64
_BUFFER_BYTES = 1 << 20


def is_parquet(path: str) -> bool:
    """Tells by a file's first bytes. A pipe is never one, since the table of contents is at the end."""
    if not os.path.isfile(path):
        return False
    with open(path, "rb") as file:
        return file.read(len(_MAGIC)) == _MAGIC


def read_texts(path: str, field: str, advance: Callable[[int], None]) -> Iterator[str]:
    """Yields each row's text, and calls `advance` with those rows' share of the file's bytes.

    A file that cannot be used raises ValueError or OSError, with the cause.
    """
    if not importlib.util.find_spec("pyarrow"):
        raise ValueError("it is a Parquet file, which needs an extra. Run: pip install 'meshcut[tokenize]'")
    import pyarrow
    from pyarrow import parquet

    try:
        with parquet.ParquetFile(
            path, buffer_size=_BUFFER_BYTES, pre_buffer=False, page_checksum_verification=True
        ) as file:
            if field not in (names := file.schema_arrow.names):
                raise ValueError(f'there is no "{field}" among {", ".join(names)[:200]}. Name the text with --field')
            size, rows, number = os.path.getsize(path), file.metadata.num_rows, 0
            for batch in file.iter_batches(_ROWS_AT_ONCE, columns=[field], use_threads=False):
                advance(size * (number + len(batch)) // rows - size * number // rows)
                for text in batch.column(0).to_pylist():
                    number += 1
                    if not isinstance(text, str):
                        found = "null" if text is None else repr(text)[:60]
                        raise ValueError(f'"{field}" is {found} in row {number}. It must be a string')
                    yield text
    except pyarrow.ArrowException as error:
        raise OSError(str(error).rstrip(". ")) from None
