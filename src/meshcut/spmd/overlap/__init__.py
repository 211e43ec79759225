"""Overlaps transfers between machines with arithmetic. It changes when data moves, and never what moves.

    loop_pipelining.py  across a scan's trips: the next layer's weights arrive while the last one's gradients leave
    streams.py          beside a scan: the stacks that it reads and writes travel in slabs, at their own pace
    async_reshards.py   in straight-line code: a reshard starts as soon as it can, and is awaited when it is needed

Overlap holds arrays for longer, so it may add only a fraction of the memory that the program needs anyway.
"""

from meshcut.spmd.memory import peak_bytes
from meshcut.spmd.overlap.async_reshards import make_reshards_async, skip_barriers
from meshcut.spmd.overlap.estimates import Estimates
from meshcut.spmd.overlap.loop_pipelining import pipeline_scan, suits_pipelining
from meshcut.spmd.overlap.streams import start_streams_early, stream_stacks
from meshcut.spmd.program import Body, Branch, Control, PipelinedScan, Program, ScanLoop
from meshcut.target import Target

MEMORY_FRACTION = 0.2


def overlap(program: Program, target: Target) -> float:
    """Rewrites a program whose reshards are not yet in buckets, and returns the seconds that this should save."""
    return _overlap(program.main, Estimates(program.mesh, target, MEMORY_FRACTION * peak_bytes(program.main)))


def _overlap(body: Body, estimates: Estimates) -> float:
    skip_barriers(body, estimates)
    saved_s = 0.0
    for scan in [each for each in body.instructions if isinstance(each, ScanLoop)]:
        saved_s += (pipeline_scan if suits_pipelining(scan, estimates) else stream_stacks)(body, scan, estimates)
    for control in (each for each in body.instructions if isinstance(each, Control)):
        # The prefetch and drain of a pipelined scan are asynchronous already.
        inner = control.bodies[1:2] if isinstance(control, PipelinedScan) else control.bodies
        saved = [_overlap(each, estimates) for each in inner]
        saved_s += control.trips * (max(saved) if isinstance(control, Branch) else sum(saved))
    saved_s += make_reshards_async(body, estimates)
    start_streams_early(body)
    return saved_s
