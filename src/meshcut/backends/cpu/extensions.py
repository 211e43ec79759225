"""The processor extensions that compiled code really uses, read from its instructions.

XLA's cap on the instruction set leaves on many of the compiling processor's extensions, such as GFNI, SSE4a and the
later parts of AVX-512. A program uses few of them, so demanding them all would turn away machines that could take part.
"""

import re
import struct
from collections.abc import Iterator
from typing import NamedTuple

from meshcut.backends.cpu import determinism

_OBJECT_FILE = re.compile(rb"\x7fELF\x02\x01\x01.{9}\x01\x00\x3e\x00", re.DOTALL)
"""The start of a relocatable ELF file for x86-64. A serialised executable has one for each kernel."""
_HOLDS_INSTRUCTIONS = 0x4
_FUSED_F16 = re.compile(r"vfn?m(add|sub)\w+[ps]h ")


class Used(NamedTuple):
    extensions: tuple[str, ...]
    """By Linux's names."""
    fuses_f16: bool


def used_by(serialized: bytes) -> Used:
    """For code that was compiled on this machine."""
    from iced_x86 import CpuidFeature, Decoder  # Not at the top: a start from the cache has no use for it.

    kinds = {instruction.code: instruction for text in _texts(serialized) for instruction in Decoder(64, text)}
    features = {feature for instruction in kinds.values() for feature in instruction.cpuid_features()}
    names = {_plain(name) for name, feature in vars(CpuidFeature).items() if name.isupper() and feature in features}
    return Used(
        extensions=tuple(sorted(flag for flag in determinism.processor_flags() if _plain(flag) in names)),
        fuses_f16=any(_FUSED_F16.match(str(instruction)) for instruction in kinds.values()),
    )


def _plain(name: str) -> str:
    """Linux writes avx512vbmi, but avx512_vbmi2."""
    return name.replace("_", "").lower()


def _texts(serialized: bytes) -> Iterator[bytes]:
    for found in _OBJECT_FILE.finditer(serialized):
        start = found.start()
        table, entry_bytes, entries = struct.unpack_from("<40xQ10xHH", serialized, start)
        for index in range(entries):
            flags, offset, size = struct.unpack_from("<8xQ8xQQ", serialized, start + table + index * entry_bytes)
            if flags & _HOLDS_INSTRUCTIONS:
                yield serialized[start + offset : start + offset + size]
