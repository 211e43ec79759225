"""Lets transfers between machines travel while devices compute. It changes when data moves, never what moves.

    pipeline.py   across the trips of a scan: the next layer's weights arrive while the last one's gradients leave
    streams.py    beside a scan: the stacks that it reads and writes travel in slabs of layers, at their own pace
    prefetch.py   within straight-line code: a reshard begins once it can, and is finished when it is needed

Pipelines and prefetches hold arrays for longer, so each may add only a share of the memory that is needed anyway.
"""

from meshcut.spmd.bucketing import live_bytes
from meshcut.spmd.overlap.estimates import Estimates
from meshcut.spmd.overlap.loop_pipelining import pipeline, suits_pipeline
from meshcut.spmd.overlap.prefetch import prefetch, skip_barriers
from meshcut.spmd.overlap.streams import start_early, stream_stacks
from meshcut.spmd.program import Body, Control, Program
from meshcut.spmd.traffic import trips_of
from meshcut.target import Target

MEMORY_SHARE = 0.2


def overlap(program: Program, target: Target) -> float:
    """Rewrites a program whose reshards are not yet in buckets. Returns the seconds that this should save."""
    return _overlap(program.main, Estimates(program.mesh, target, MEMORY_SHARE * live_bytes(program.main)))


def _overlap(body: Body, estimates: Estimates) -> float:
    skip_barriers(body, estimates)
    saved_s = 0.0
    for scan in [each for each in body.instructions if isinstance(each, Control) and each.op.name == "scan"]:
        saved_s += (pipeline if suits_pipeline(scan, estimates) else stream_stacks)(body, scan, estimates)
    for control in (each for each in body.instructions if isinstance(each, Control)):
        inner = control.bodies[1:2] if control.op.name == "pipeline" else control.bodies
        saved = [_overlap(each, estimates) for each in inner]
        saved_s += trips_of(control) * (max(saved) if control.op.name == "cond" else sum(saved))
    saved_s += prefetch(body, estimates)
    start_early(body)
    return saved_s
