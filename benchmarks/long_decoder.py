"""examples/decoder.py with 1B parameters, on four sequences of 8,192."""

import dataclasses
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "examples"))
import decoder

SIZE = {"layers": 16, "width": 2048, "heads": 16, "hidden": 6144, "batch": 4, "length": 8192}


def build(mesh, size="full"):
    decoder.SIZES[size] = dataclasses.replace(decoder.SIZES[size], **SIZE)
    return decoder.build(size, mesh)
