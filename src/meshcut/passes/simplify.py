"""Applies the clean-ups that change no result and never cost anything, so that the planner is freer to choose."""

from meshcut.ir import Region
from meshcut.passes.base import Pass
from meshcut.passes.broadcasts import sink_broadcasts
from meshcut.passes.casts import hoist_narrowing_casts, merge_narrowing_casts
from meshcut.passes.dead_code import bypass_unchanged_stacks, remove_dead_code
from meshcut.passes.ties import order_ranked_scatters


class Simplify(Pass, frozen=True):
    """Removes dead code, narrows arrays as early as possible, and broadcasts them as late as possible."""

    def apply(self, graph: Region) -> None:
        remove_dead_code(graph)
        hoist_narrowing_casts(graph)
        bypass_unchanged_stacks(graph)
        merge_narrowing_casts(graph)
        sink_broadcasts(graph)
        remove_dead_code(graph)
        order_ranked_scatters(graph)
