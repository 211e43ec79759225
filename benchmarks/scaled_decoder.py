"""The main job, examples/decoder.py at size "deep", with its batch cut down to the machines at hand.

Each machine then does the work that it would do as one of 64. `layers` and `vocab` scale it down further.
"""

import dataclasses
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "examples"))

import decoder


def build(mesh, size="deep", sequences_per_machine="8", layers=None, vocab=None):
    batch = int(sequences_per_machine) * mesh["data"]
    changed = {name: int(value) for name, value in (("layers", layers), ("vocab", vocab)) if value}
    decoder.SIZES["scaled"] = dataclasses.replace(decoder.SIZES[size], batch=batch, **changed)
    return decoder.build("scaled", mesh)
