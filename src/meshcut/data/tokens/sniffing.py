"""Recognises files that have no tokens, or not those that they would be read as. Any bytes are valid raw tokens.

What is found here only ever refuses a file, by a ValueError with the cause. It never decides how one is read.
"""

import codecs
import os
import re
from typing import BinaryIO

import numpy as np

_DECOMPRESS = "Decompress it"
_CONVERT = "Save its tokens with numpy.save"
_SIGNATURES = {
    rb"\x1f\x8b\x08[\0-\x1f]": ("compressed with gzip", _DECOMPRESS),
    rb"\x28\xb5\x2f\xfd": ("compressed with Zstandard", _DECOMPRESS),
    rb"\xfd7zXZ\0": ("compressed with xz", _DECOMPRESS),
    rb"BZh[1-9]1AY&SY": ("compressed with bzip2", _DECOMPRESS),
    rb"\x04\x22\x4d\x18[\x40-\x7f]": ("compressed with LZ4", _DECOMPRESS),
    rb".{257}ustar[\0 ]": ("a tar archive", "Unpack it"),
    rb"PK\x03\x04.\0": ("a zip archive, as from numpy.savez or torch.save", _CONVERT),
    rb"PAR1\x15": ("a Parquet file", _CONVERT),
    rb"ARROW1\0\0|\xff{4}..\0\0\x10\0\0\0\0\0\x0a\0": ("an Arrow file", _CONVERT),
    rb"\x89HDF\r\n\x1a\n": ("an HDF5 file", _CONVERT),
    rb"LITPKDS": ("a packed dataset of Lit-GPT's", _CONVERT),
    rb"\x80[\x04\x05]\x95.{4}\0{4}": ("a pickle", _CONVERT),
    rb'.{4}\0{4}\{"': ("a safetensors file", _CONVERT),
    rb"MMIDIDX\0\0|TNTIDX\0\0": ("an index of Megatron's, with no .bin beside it", "Copy that too"),
    rb"\x8a\xd8\x34\x01.\0\0\0": ("an evaluation set of llm.c's", "Leave it out of the pattern"),
    rb".?NUMPY": ("a .npy file with a damaged header", "Copy it again"),
}
_OTHER_SUFFIXES = {".pkl", ".pickle", ".pt", ".pth", ".tfrecord", ".tfrecords", ".array_record", ".arrayrecord", ".mds"}
"""Formats whose first bytes do not always tell."""
_HEADER_BYTES = (8, 12, 16, 24, 32, 64)
_TAIL_BYTES = (1 << 16) + 4096
"""A pickle's last frame is no longer, unless one of its items is large."""
_CONTROL_CHARACTERS = re.compile("[\0-\x08\x0e-\x1f\x7f]")
_LEAST_NUMBERS = 16
_LEAST_TEXT_BYTES = 32
"""A few tokens may look like letters by chance."""


def refuse_placeholder(head: bytes) -> None:
    """Refuses the small file that Git LFS leaves in place of one that it has not downloaded."""
    if head.startswith(b"version https://git-lfs."):
        raise ValueError("it is a Git LFS pointer. Download the file itself, with `git lfs pull`")


def refuse_other_formats(path: str, head: bytes, may_be_text: bool, advice: str | None = None) -> None:
    """Refuses archives, containers and text, given their first bytes. Text is the tokens of a model of bytes."""
    for signature, (kind, remedy) in _SIGNATURES.items():
        if re.match(signature, head, re.DOTALL):
            raise ValueError(f"it is {kind}. {advice or remedy}")
    if (suffix := os.path.splitext(path)[1]) in _OTHER_SUFFIXES:
        raise ValueError(f"it is a {suffix} file. {advice or _CONVERT}, or leave it out of the pattern")
    if not may_be_text and _is_text(head):
        raise ValueError("it is text. Turn it into tokens with `meshcut tokenize`, or leave it out of the pattern")


def refuse_framing(file: BinaryIO, head: bytes, size: int, token_bytes: int) -> None:
    """Refuses a file of any format whose own numbers show that it has a header or an index around its tokens.

    Each test is an equation with the file's size, which tokens hardly ever meet by chance.
    """
    # One token of eight bytes is a small number too, so such a file's first word says nothing.
    for word in {int.from_bytes(head[:8], order) for order in ("little", "big")} - {0} if token_bytes < 8 else ():
        for header in _HEADER_BYTES:
            if size - header in (word, word * token_bytes) or has_pickle_at(file, header + word, size):
                raise ValueError(f"it begins with a header that gives its length. {_CONVERT}")
    file.seek(max(size - _TAIL_BYTES, 0))
    tail = file.read(_TAIL_BYTES)
    frames = re.finditer(rb"(?=\x95(.{4})\0{4})", tail, re.DOTALL) if tail.endswith(b".") else ()
    if any(frame.start() + 9 + int.from_bytes(frame[1], "little") == len(tail) for frame in frames):
        raise ValueError(f"it ends with a pickle, such as an index of its documents. {_CONVERT}")


def has_pickle_at(file: BinaryIO, offset: int, size: int) -> bool:
    """Tells whether the rest of a file begins and ends as a pickle does. Nothing is unpickled."""
    if not offset + 3 < size:
        return False
    file.seek(offset)
    if not re.fullmatch(rb"\x80[\x02-\x05]", file.read(2)):
        return False
    file.seek(size - 1)
    return file.read(1) == b"."


def likeness(first: np.ndarray, count: int) -> str:
    """Returns what a file of `count` numbers looks like, going by its first ones, if those of no text do so."""
    if len(first) < _LEAST_NUMBERS:
        return "offsets" if len(first) > 4 and first[0] == 0 and (first[1:] > first[:-1]).all() else ""
    if (distinct := len(np.unique(first))) <= 2:
        return "a mask"
    rises, falls = np.sum(first[1:] > first[:-1]), np.sum(first[1:] < first[:-1])
    if rises > 9 * falls and np.mean(first == first[-1]) < 0.5:  # Padding does not rise.
        return "offsets"
    return "a shuffle" if distinct == len(first) and first.max() < count < 1.05 * (int(first.max()) + 1) else ""


def _is_text(head: bytes) -> bool:
    encoding = "utf-16" if head.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) else "utf-8"
    text = head.decode(encoding, errors="replace")
    is_decoded = 10 * text.count("\ufffd") < len(text)  # A few letters may be in an older encoding.
    is_enough = len(head) >= _LEAST_TEXT_BYTES or (len(head) > 4 and text.endswith("\n"))
    return is_enough and is_decoded and not _CONTROL_CHARACTERS.search(text)
