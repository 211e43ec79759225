# The transport's message plans were in neither figure

**How it showed.** An independent review suspected it. One rank's plans for 200 all-reduces on 509 devices took 79 MB. Working out the plan
of a single all-gather briefly took 80 MB on 509 devices, 319 MB on 1,021 and 21 MB on 4,096.

**Cause.** The table has an entry for each peer in each round, and nothing counted it. And `pieces_wanted` listed the pieces of every
replica before it chose its own, which is quadratic in the group's size.

**Fix.** `table_bytes` is part of `process_bytes`, as code is. `pieces_wanted` lists only the replicas that matter, and takes under 2 MB.

**Test.** `test_the_bound_counts_the_message_plans_of_a_large_mesh`.

**Cost.** `process_bytes` grows by up to 1 kB for each device in each distinct move.

**What failed.** The same review suspected that code outside the cap is a bug. It is not: `peak_bytes` is defined as what a worker holds
beyond an idle one, which has its code loaded. The code is in `process_bytes`, which is printed with the plan and is now enforced.
