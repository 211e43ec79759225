"""SPMD partitioning: turns a sharded graph into one per-device program with explicit, totally ordered collectives.

Start with program.py, which defines the result, and lowering.py, which lists the steps.
"""

from meshcut.spmd.partitioner import partition
from meshcut.spmd.program import (
    Array,
    AsyncDone,
    AsyncStart,
    Body,
    Branch,
    Compute,
    Constant,
    Control,
    Instruction,
    MakePartial,
    OptimizationBarrier,
    PipelinedScan,
    Program,
    Reshard,
    ScanLoop,
    Stream,
    WhileLoop,
)
