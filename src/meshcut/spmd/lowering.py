"""Lowers a sharded graph to its final per-device program: partition, overlap, bucket, and verify."""

from meshcut.planner import ShardedGraph
from meshcut.spmd.bucketing import bucket_reshards
from meshcut.spmd.idle_stages import mark_idle_loops
from meshcut.spmd.overlap import overlap
from meshcut.spmd.partitioner import partition
from meshcut.spmd.program import Program
from meshcut.spmd.split_hops import split_hops
from meshcut.spmd.verifier import verify


def lower(sharded: ShardedGraph, overlaps: bool, is_frugal: bool = False, staggers: bool = True) -> Program:
    """Returns the program, with transfers between machines beside its arithmetic if `overlaps` is set."""
    program = partition(sharded)
    if overlaps:
        verify(program)
    bucket_reshards(program, overlap(program, sharded.target, is_frugal, staggers) if overlaps else ())
    mark_idle_loops(program)
    split_hops(program)
    verify(program, whole_paths=not overlaps)
    return program
