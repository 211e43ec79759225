"""Overlaps transfers between machines with arithmetic. It changes when data moves, and never what moves.

    loop_pipelining.py  across a scan's trips: the next layer's weights arrive while the last one's gradients leave
    streams.py          beside a scan: the stacks that it reads and writes travel in slabs, at their own pace
    queues.py           beside a pipeline: microbatches reach its first stage and leave its last one as it runs
    slots.py            inside a pipeline: work that no other stage waits for goes before a receive or after a send
    async_reshards.py   in straight-line code: a reshard starts as soon as it can, and is awaited when it is needed

Overlap holds arrays for longer, so it may add only a fraction of the memory that the program needs anyway.
"""

from meshcut.hardware.target import Target
from meshcut.spmd.idle_stages import mark_idle_loops
from meshcut.spmd.memory import peak_bytes
from meshcut.spmd.overlap.async_reshards import make_reshards_async, skip_barriers
from meshcut.spmd.overlap.estimates import Estimates
from meshcut.spmd.overlap.loop_pipelining import pipeline_scan, suits_pipelining
from meshcut.spmd.overlap.queues import stream_queues
from meshcut.spmd.overlap.slots import split_slots
from meshcut.spmd.overlap.streams import start_streams_early, stream_stacks
from meshcut.spmd.program import Body, Control, PipelinedScan, Program, ScanLoop
from meshcut.spmd.timeline import Costs

MEMORY_FRACTION = 0.2
"""The most memory that overlap may add. It is enough for the weights of a layer or two."""


def overlap(program: Program, target: Target, is_frugal: bool = False) -> None:
    """Rewrites a program whose reshards are not yet in buckets."""
    estimates = Estimates(Costs(program, target), MEMORY_FRACTION * peak_bytes(program.main))
    _overlap(program.main, estimates)
    if not target.accelerator:  # There all stages keep in step, and so wait for all of each other's work.
        mark_idle_loops(program)
        for loop in [each for each in program.main.walk() if isinstance(each, ScanLoop)]:
            split_slots(loop, estimates, is_frugal)


def _overlap(body: Body, estimates: Estimates) -> None:
    skip_barriers(body, estimates)
    for scan in [each for each in body.instructions if isinstance(each, ScanLoop)]:
        (pipeline_scan if suits_pipelining(scan, estimates) else stream_stacks)(body, scan, estimates)
    for control in (each for each in body.instructions if isinstance(each, Control)):
        # The prefetch and drain of a pipelined scan are asynchronous already.
        for inner in control.bodies[1:2] if isinstance(control, PipelinedScan) else control.bodies:
            _overlap(inner, estimates)
    make_reshards_async(body, estimates)
    start_streams_early(body)
    stream_queues(body, estimates)
