"""Rewrites a planned graph as one per-device program with explicit, totally ordered collectives."""

from meshcut.spmd.partitioner import partition
from meshcut.spmd.program import (
    Array,
    AsyncDone,
    AsyncStart,
    Body,
    Compute,
    Constant,
    Control,
    Instruction,
    MakePartial,
    Program,
    Reshard,
    Stream,
)

__all__ = [
    "Array",
    "AsyncDone",
    "AsyncStart",
    "Body",
    "Compute",
    "Constant",
    "Control",
    "Instruction",
    "MakePartial",
    "Program",
    "Reshard",
    "Stream",
    "partition",
]
