"""Passes rewrite a single-device graph into one that computes the same, before the planner chooses shardings.

    traced graph --Simplify, DecideOnce--> graph --rewrites--> graph --AddReshardPoints--> the planner's problem

The named passes always run. A *rewrite* is a pass that trades one cost for another, such as memory for
arithmetic. The compiler chooses among them (compiler.frontier.py), and stores its choices with the plan.

Not every module here defines a `Pass`. Some, such as broadcasts.py and casts.py, are functions that the passes call.
CONTRIBUTING.md shows how to add a pass.
"""

from meshcut.passes.base import Pass, PassDoesNotApply, graph_after_each, run_pass, run_passes
from meshcut.passes.decide_once import DecideOnce
from meshcut.passes.keep_activations import KeepActivations
from meshcut.passes.loop_over_pieces import LoopOverPieces
from meshcut.passes.microbatches import Microbatch
from meshcut.passes.remat_branches import RematerializeBranches
from meshcut.passes.remat_groups import RematerializeGroups
from meshcut.passes.remat_scans import RematerializeScans
from meshcut.passes.remat_segments import RematerializeSegments
from meshcut.passes.reshard_points import AddReshardPoints
from meshcut.passes.rollup import MergeRowSlices, RollUp
from meshcut.passes.simplify import Simplify
from meshcut.passes.stages import PipelineStages

Rewrite = (
    KeepActivations
    | LoopOverPieces
    | MergeRowSlices
    | Microbatch
    | PipelineStages
    | RematerializeBranches
    | RematerializeGroups
    | RematerializeScans
    | RematerializeSegments
    | RollUp
)
"""The passes that a plan file may name."""

__all__ = [
    "AddReshardPoints",
    "DecideOnce",
    "KeepActivations",
    "LoopOverPieces",
    "MergeRowSlices",
    "Microbatch",
    "Pass",
    "PassDoesNotApply",
    "PipelineStages",
    "RematerializeBranches",
    "RematerializeGroups",
    "RematerializeScans",
    "RematerializeSegments",
    "Rewrite",
    "RollUp",
    "Simplify",
    "graph_after_each",
    "run_pass",
    "run_passes",
]
