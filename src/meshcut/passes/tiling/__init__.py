"""Loop tiling: splits operations over the trips of a loop, as the planner splits them over the devices of a mesh.

    tiles.py         which elements belong to each trip, and what a trip computes of one operation
    sites.py         a region's data flow, seen through loops, branches and barriers
    split.py         spreads a tiling through the data flow, and decides how many loops are needed
    loops.py         writes the loops

Two passes are built on these. They differ only in where the tiling starts, and in which operations it may reach.

    slices.py        lets a loss that shifts its logits be tiled along the sequence
    temporaries.py   tiles one large temporary, such as attention's scores
    microbatches.py  tiles a whole step
"""

from meshcut.passes.tiling.loops import write_loops
from meshcut.passes.tiling.sites import Link, Site, Sites
from meshcut.passes.tiling.split import Split
from meshcut.passes.tiling.tiles import Tiling
