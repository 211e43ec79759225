"""Splits operations over the trips of a loop, in the way that the planner splits them over the devices of a mesh.

Both `LoopOverPieces` and `Microbatch` are built on this. They differ only in where the split starts, and in which
operations it may reach.

    cuts.py       which elements of an array belong to each trip
    operation.py  what one trip computes of one operation, derived from its sharding rule
    sites.py      a region's data flow, seen through loops, branches and barriers
    split.py      spreads a cut through the data flow, and decides how many loops are needed
    loops.py      writes the loops
    expansions.py lets a loop make its own piece of a mask
    tracing.py    turns a few lines of JAX into operations
"""

from meshcut.passes.pieces.cuts import Cut
from meshcut.passes.pieces.loops import write_loops
from meshcut.passes.pieces.sites import Link, Site, Sites
from meshcut.passes.pieces.split import Split

__all__ = ["Cut", "Link", "Site", "Sites", "Split", "write_loops"]
