# Layouts are made of prime parts, and every collective is one Transfer

## The problem

The best known hand plan for the main model uses tensor parallelism over 2 devices (94.7 GB sent on 256x2). On a 64x8
mesh, whole axes offer only 8 or 1, which cost 297 GB and 108.7 GB. So the planner must be able to use half an axis,
and reshapes need the same: `[8]` over 4 devices becomes `[2, 4]` for free only if the axis splits 2 x 2.

## Options

1. Sub-axes on demand, as (name, stride, size), merged when adjacent. Every comparison of layouts must then know that
   `model` equals its two halves, and the search must invent the cuts.
2. Cut every axis into primes once, when the mesh is made. A layout is lists of parts; equality is structural; only the
   printer joins neighbours (`model:hi2`).

We built only the second. Its price is a fixed order of primes (6 is always 3 then 2), which makes some reshapes on such
axes fetch a window where the other order would have been free, and a search whose time grows with the number of parts:
9 for 512 devices and 12 for 4,096.

The gain was larger than planned. With parts, the mesh's shape only decides what the annotations mean: the main model
gets the same plan, to within 0.1% of traffic (76.5 GB), on 64x8, 128x4, 256x2 and 512x1.

## One Transfer

A transfer is (shape, source layout, target layout, optional windows). Gather, reduce-scatter, all-to-all, permute and
halo exchange are names that `Transfer.kind` gives to special cases. The native transport implements only the general
one, so uneven blocks, which do not nest, needed no code of their own there.

**A wrong guess.** The first route planner priced a general exchange as if each device crossed the slow link for itself,
and had an extra step to fetch a piece each and pool them inside the machine. The transport then learned to do that for
any transfer, and the special step and its flag were deleted (66adcc3).
