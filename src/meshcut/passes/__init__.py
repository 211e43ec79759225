"""Passes rewrite a single-device graph into one that computes the same, before the planner chooses shardings.

    traced graph --Simplify, DecideOnce--> graph --rewrites--> graph --AddReshardPoints--> the planner's problem

The named passes always run. A *rewrite* is a pass that trades one cost for another, such as memory for
arithmetic. The compiler chooses among them (compiler.frontier.py), and stores its choices with the plan.

    attention/  replaces plain attention by one fused operation
    routing/    takes the sort over the batch out of a mixture of experts
    row_updates/  updates only the rows of a table that were looked up
    remat/      recomputes activations in the backward pass
    tiling/     loops over tiles of large temporaries, or over microbatches
    rerolling/  turns unrolled layers back into scans
    stages/     runs layers as a pipeline

CONTRIBUTING.md shows how to add a pass.
"""

from meshcut.passes.attention import FuseAttention
from meshcut.passes.base import Pass, PassDoesNotApply, graph_after_each, run_pass, run_passes
from meshcut.passes.decide_once import DecideOnce
from meshcut.passes.float8 import MultiplyInFloat8
from meshcut.passes.lookups import LookUpByRow
from meshcut.passes.remat.branches import RematerializeBranches
from meshcut.passes.remat.groups import RematerializeGroups
from meshcut.passes.remat.keep_activations import KeepActivations
from meshcut.passes.remat.scans import RematerializeScans
from meshcut.passes.remat.segments import RematerializeSegments
from meshcut.passes.rerolling import MergeRowSlices, Reroll
from meshcut.passes.reshard_points import AddReshardPoints
from meshcut.passes.routing import RouteBiases, RouteExperts
from meshcut.passes.row_updates import UpdateRows
from meshcut.passes.simplify import Simplify
from meshcut.passes.stages import PipelineStages
from meshcut.passes.tiling.microbatches import Microbatch
from meshcut.passes.tiling.slices import DelaySlices
from meshcut.passes.tiling.temporaries import TileTemporaries

Rewrite = (
    FuseAttention
    | DelaySlices
    | KeepActivations
    | LookUpByRow
    | TileTemporaries
    | MergeRowSlices
    | Microbatch
    | MultiplyInFloat8
    | PipelineStages
    | RematerializeBranches
    | RematerializeGroups
    | RematerializeScans
    | RematerializeSegments
    | Reroll
    | RouteBiases
    | RouteExperts
    | UpdateRows
)
"""The passes that a plan file may name."""
