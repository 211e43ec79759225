"""examples/decoder.py with its rules removed, so that Meshcut chooses every sharding."""

import dataclasses
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "examples"))

import decoder


def build(mesh, size):
    return dataclasses.replace(decoder.build(size, mesh), state_rules={}, batch_rules={})
