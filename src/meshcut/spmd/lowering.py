"""Lowers a sharded graph to its final per-device program: partition, overlap, bucket, and verify."""

from meshcut.planner import ShardedGraph
from meshcut.spmd.bucketing import bucket_reshards
from meshcut.spmd.overlap import overlap
from meshcut.spmd.partitioner import partition
from meshcut.spmd.program import Program
from meshcut.spmd.verifier import verify


def lower(sharded: ShardedGraph, overlaps: bool) -> tuple[Program, float]:
    """Returns the program, and the seconds that overlapping transfers with arithmetic should save in it."""
    program, saved_s = partition(sharded), 0.0
    if overlaps:
        verify(program)
        saved_s = overlap(program, sharded.target)
    bucket_reshards(program)
    verify(program, whole_paths=not overlaps)
    return program, saved_s
