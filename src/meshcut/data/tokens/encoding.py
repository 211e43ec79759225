"""Turns documents into tokens with a tokenizer of Hugging Face's, and writes those as numbered .npy files."""

import itertools
import os
from collections.abc import Iterable
from pathlib import Path
from typing import IO, Any

import numpy as np
from transformers import AutoTokenizer, PreTrainedTokenizerFast

from meshcut.data.tokens.documents import Chunk, Piece
from meshcut.errors import BadInput

FILE_TOKENS = 1 << 28
"""The most tokens in a file."""


class Encoder:
    """Gives each document the tokens of `tokenizer(text)`, and then the separator unless those end with it."""

    def __init__(self, name: str, separator: str | None) -> None:
        self._tokenizer = tokenizer = _load(name)
        vocabulary = tokenizer.get_vocab()
        self.dtype: np.dtype[np.integer] = np.dtype("<u2" if max(vocabulary.values()) < 1 << 16 else "<u4")
        probe = tokenizer("a", return_special_tokens_mask=True)
        if all(is_added := probe["special_tokens_mask"]) or len(vocabulary) <= len(set(tokenizer.all_special_tokens)):
            raise BadInput(f"The tokenizer {name} has no vocabulary. Download its files too, such as tokenizer.json.")
        self._start: list[int] = probe["input_ids"][: is_added.index(0)]
        self._end: list[int] = probe["input_ids"][len(is_added) - is_added[::-1].index(0) :]
        token = tokenizer.eos_token if separator is None else separator
        if token is None and not self._end:
            raise BadInput(f"{name} has no token for the end of a text. Name one with --separator, or give ''.")
        if token and token not in vocabulary:
            raise BadInput(f"The separator {token!r} is not a token of {name}. Write it as it is in the vocabulary.")
        if token and self._end[-1:] != [vocabulary[token]]:
            self._end.append(vocabulary[token])

    def encode(self, chunk: Chunk) -> tuple[np.ndarray, int]:
        """Returns a chunk's tokens, and the number of documents that end in it."""
        pieces = [chunk] if isinstance(chunk, Piece) else list(chunk.pieces())
        parts = []
        for piece, ids in zip(pieces, self._ids([piece.before + piece.text for piece in pieces]), strict=True):
            parts.append(ids[len(self._ids([piece.before])[0]) :] if piece.before else self._start + ids)
            parts.append(self._end if piece.is_last else [])
        return np.fromiter(itertools.chain.from_iterable(parts), self.dtype), sum(piece.is_last for piece in pieces)

    def _ids(self, texts: list[str]) -> list[list[int]]:
        options = {"add_special_tokens": False, "return_attention_mask": False, "verbose": False}
        return list(self._tokenizer(texts, **options)["input_ids"]) if texts else []


def _load(name: str) -> Any:
    try:
        if os.path.isfile(name):
            return PreTrainedTokenizerFast(tokenizer_file=name)
        return AutoTokenizer.from_pretrained(name, trust_remote_code=False)
    except Exception as error:  # The libraries raise errors of many types.
        raise BadInput(
            f"Cannot load the tokenizer {name}: {' '.join(str(error).split())[:400]}\n"
            "Name a model on the Hugging Face Hub, a folder with its files, or a tokenizer.json."
        ) from None


def write_tokens(folder: Path, arrays: Iterable[np.ndarray], dtype: np.dtype[np.integer]) -> tuple[int, int]:
    """Writes the tokens as one stream, cut into files that are synced. Returns the numbers of tokens and of files."""
    remaining, total, files = (array for array in arrays if array.size), 0, 0
    array = next(remaining, None)
    while array is not None:
        with open(folder / f"tokens-{files:05}.npy", "wb") as file:
            # Until the end the header promises more than a file can hold, so an unfinished one never reads as whole.
            _write_header(file, dtype, FILE_TOKENS + 1)
            count = 0
            while array is not None and count < FILE_TOKENS:
                part, rest = np.split(array, [FILE_TOKENS - count])
                file.write(part.tobytes())
                count += len(part)
                array = rest if rest.size else next(remaining, None)
            _write_header(file, dtype, count)
            file.flush()
            os.fsync(file.fileno())
        total, files = total + count, files + 1
    return total, files


def _write_header(file: IO[bytes], dtype: np.dtype[np.integer], count: int) -> None:
    """NumPy pads a header so that the first dimension can change without moving the data."""
    file.seek(0)
    np.lib.format.write_array_header_1_0(file, {"descr": dtype.str, "fortran_order": False, "shape": (count,)})
