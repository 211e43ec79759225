"""The small decoder with one sequence for each device. Its state is the same, so a save shows clearly between steps."""

import dataclasses
import math
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "examples"))
import decoder


def build(mesh: dict[str, int]):
    decoder.SIZES["short"] = dataclasses.replace(decoder.SIZES["small"], batch=math.prod(mesh.values()), memory=None)
    return decoder.build("short", mesh)
