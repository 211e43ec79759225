"""Finds the processor extensions that compiled code needs.

XLA's cap on the instruction set leaves on many extensions of the compiling processor, such as GFNI, SSE4a and the
later parts of AVX-512, and no option switches them off. The safe answer is that the code needs every extension of that
processor, but then Intel and AMD machines could never share a run. So this module disassembles the code to narrow the
answer down, and falls back on the safe one whenever it cannot find the instructions.
"""

import logging
import re
import struct
from collections.abc import Iterator
from typing import NamedTuple

from meshcut.backends.native import determinism

logger = logging.getLogger(__name__)

_OBJECT_FILE = re.compile(rb"\x7fELF\x02\x01\x01.{9}\x01\x00\x3e\x00", re.DOTALL)
"""Matches the header of a relocatable ELF file for x86-64. A serialized executable has one for each kernel."""
_SHF_EXECINSTR = 0x4
"""The flag of an ELF section that holds instructions."""
_FUSED_F16 = re.compile(r"vfn?m(add|sub)\w+[ps]h ")


class Needed(NamedTuple):
    """What some code needs from a processor."""

    extensions: tuple[str, ...]
    """The extensions, by their names in /proc/cpuinfo."""
    fuses_f16: bool
    """Whether the code multiplies and adds f16 with one rounding, which other processors' code would not."""


def object_files(serialized: bytes) -> list[int]:
    """Returns the offset of each object file in a serialized executable."""
    return [found.start() for found in _OBJECT_FILE.finditer(serialized)]


def needed_by(serialized: bytes, has_kernels: bool) -> Needed:
    """Returns what an executable that was compiled on this machine needs. `has_kernels` is whether XLA made any."""
    try:
        sections = [section for start in object_files(serialized) for section in _code_sections(serialized, start)]
        if any(sections) or not has_kernels:
            return _disassemble(sections)
        problem = "it has no x86-64 object files"
    except (ImportError, struct.error) as error:
        problem = str(error)
    logger.warning(
        "Meshcut cannot read the compiled code (%s), so every machine of the run needs all of this one's processor "
        "extensions.",
        problem,
    )
    flags = determinism.processor_flags()
    return Needed(tuple(sorted(flags)), fuses_f16="avx512_fp16" in flags)


def _disassemble(sections: list[bytes]) -> Needed:
    from iced_x86 import CpuidFeature, Decoder  # A start from the compile cache has no use for this import.

    kinds = {instruction.code: instruction for section in sections for instruction in Decoder(64, section)}
    features = {feature for instruction in kinds.values() for feature in instruction.cpuid_features()}
    names = {_normalized(name) for name, value in vars(CpuidFeature).items() if name.isupper() and value in features}
    return Needed(
        extensions=tuple(sorted(flag for flag in determinism.processor_flags() if _normalized(flag) in names)),
        fuses_f16=any(_FUSED_F16.match(str(instruction)) for instruction in kinds.values()),
    )


def _normalized(name: str) -> str:
    """Drops underscores, because Linux writes avx512vbmi but avx512_vbmi2."""
    return name.replace("_", "").lower()


def _code_sections(serialized: bytes, start: int) -> Iterator[bytes]:
    """Yields the instructions of the object file that begins at `start`."""
    table, entry_bytes, entries = struct.unpack_from("<40xQ10xHH", serialized, start)
    for index in range(entries):
        flags, offset, size = struct.unpack_from("<8xQ8xQQ", serialized, start + table + index * entry_bytes)
        if flags & _SHF_EXECINSTR:
            yield serialized[start + offset : start + offset + size]
