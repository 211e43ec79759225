"""The main job, examples/decoder.py at size "deep", with its batch cut down to the machines at hand.

Each machine then does the work that it would do as one of 64.
"""

import dataclasses
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "examples"))

import decoder


def build(mesh, size="deep", sequences_per_machine="8"):
    batch = int(sequences_per_machine) * mesh["data"]
    decoder.SIZES["scaled"] = dataclasses.replace(decoder.SIZES[size], batch=batch)
    return decoder.build("scaled", mesh)
