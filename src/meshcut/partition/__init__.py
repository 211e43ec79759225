"""Rewrites a planned graph as one per-device program with explicit, totally ordered collectives."""

from meshcut.partition.partitioner import partition
from meshcut.partition.program import (
    Array,
    Begin,
    Body,
    Compute,
    Constant,
    Control,
    Finish,
    Instruction,
    Program,
    Reshard,
    Stream,
    Unreduce,
)

__all__ = [
    "Array",
    "Begin",
    "Body",
    "Compute",
    "Constant",
    "Control",
    "Finish",
    "Instruction",
    "Program",
    "Reshard",
    "Stream",
    "Unreduce",
    "partition",
]
