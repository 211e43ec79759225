"""Parses and prints amounts of memory. GB and MB are decimal, and GiB and MiB binary."""

import re
from typing import Literal

from meshcut.errors import BadInput

_UNITS = {"b": 1, "kb": 10**3, "mb": 10**6, "gb": 10**9, "tb": 10**12}
_UNITS |= {"kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30, "tib": 1 << 40}


def parse_bytes(text: str) -> int:
    """Returns the bytes in text such as "32GB"."""
    found = re.fullmatch(r"\s*(\d+\.?\d*(?:e\d{1,2})?)\s*([a-z]*)\s*", text.lower())
    if not found or (found[2] or "b") not in _UNITS:
        raise BadInput(f'"{text}" is not an amount of memory. Write it like 32GB, 256MiB or 1.5GB.')
    if (count := float(found[1]) * _UNITS[found[2] or "b"]) >= 2**63:
        raise BadInput(f'"{text}" is more memory than any machine has. Write it like 32GB, 256MiB or 1.5GB.')
    return int(count)


def describe_bytes(count: float) -> str:
    """Writes a number of bytes with about three digits."""
    for unit, size in (("TB", 1e12), ("GB", 1e9), ("MB", 1e6), ("kB", 1e3)):
        if abs(count) >= size:
            return f"{count / size:,.{0 if abs(count) >= 100 * size else 1}f} {unit}"
    return f"{count:.0f} B"


def describe_at_least(count: int) -> str:
    """Writes a number of bytes rounded up, so that the text can be given back as a memory cap."""
    number, unit = describe_bytes(count).replace(",", "").split()
    if parse_bytes(number + unit) >= count:
        return f"{number} {unit}"
    return describe_bytes((float(number) + (0.1 if "." in number else 1)) * _UNITS[unit.lower()]).replace(",", "")


def parse_cap(memory: int | str | None) -> int | Literal["job"] | None:
    """Parses a memory cap as users give it. "job" takes the job's own, and None or "none" means no cap."""
    if not isinstance(memory, str):
        return None if memory is None else int(memory)
    if memory == "job":
        return "job"
    return None if memory.lower() == "none" else parse_bytes(memory)
