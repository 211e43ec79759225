"""Overlaps transfers between machines with arithmetic. It changes when data moves, and never what moves.

    loop_pipelining.py  across a scan's trips: the next layer's weights arrive while the last one's gradients leave
    streams.py          beside a scan: the stacks that it reads and writes travel in slabs, at their own pace
    queues.py           beside a pipeline: microbatches reach its first stage and leave its last one as it runs
    slots.py            inside a pipeline: work that no other stage waits for goes before a receive or after a send
    staggering.py       around a pipeline: weights and gradients travel beside the microbatches, stage by stage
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
from meshcut.spmd.overlap.stacks import input_chains, output_chains
from meshcut.spmd.overlap.staggering import stagger
from meshcut.spmd.overlap.streams import start_streams_early, stream_stacks
from meshcut.spmd.program import Body, Control, Instruction, PipelinedScan, Program, Reshard, ScanLoop
from meshcut.spmd.timeline import Costs

MEMORY_FRACTION = 0.2
"""The most memory that overlap may add. It is enough for the weights of a layer or two."""
BULKY_FRACTION = 0.05
"""The part of a scan's time that its stacks must travel for, to be moved inside it on GPUs for their own sake."""


def overlap(program: Program, target: Target, is_frugal: bool = False, staggers: bool = True) -> set[Instruction]:
    """Rewrites a program whose reshards are not yet in buckets. Returns what no bucket may be formed across."""
    estimates = Estimates(Costs(program, target), MEMORY_FRACTION * peak_bytes(program.main))
    _overlap(program.main, estimates)
    if target.accelerator:  # There all stages keep in step, and so wait for all of each other's work.
        return set()
    mark_idle_loops(program)
    for loop in [each for each in program.main.walk() if isinstance(each, ScanLoop)]:
        split_slots(loop, estimates, is_frugal)
    return stagger(program.main, estimates) if staggers else set()


def _bulky_neighbours(body: Body, scan: ScanLoop, estimates: Estimates) -> list[Reshard]:
    """Returns the slow reshards of a scan's stacks, if they are worth running two trips at a time."""
    chains = (*input_chains(body, scan).values(), *output_chains(body, scan).values())
    slow = [step for chain in chains for step in chain if estimates.is_slow(step)]
    return slow if sum(map(estimates.travel_s, slow)) > BULKY_FRACTION * estimates.work_s(scan) else []


def _overlap(body: Body, estimates: Estimates) -> None:
    skip_barriers(body, estimates)
    is_on_gpus = estimates.costs.target.platform == "cuda"  # They have no streams, so stacks travel row by row.
    for scan in [each for each in body.instructions if isinstance(each, ScanLoop) and each.op.due_fraction == 1]:
        if suits_pipelining(scan, estimates, _bulky_neighbours(body, scan, estimates) if is_on_gpus else ()):
            pipeline_scan(body, scan, estimates)
        elif not is_on_gpus:
            stream_stacks(body, scan, estimates)
    for control in (each for each in body.instructions if isinstance(each, Control)):
        # The prefetch and drain of a pipelined scan are asynchronous already.
        for inner in control.bodies[1:2] if isinstance(control, PipelinedScan) else control.bodies:
            _overlap(inner, estimates)
    make_reshards_async(body, estimates)
    start_streams_early(body)
    stream_queues(body, estimates)
