# `meshcut.jit` mixed the processes' own NumPy batches

**Found by** an independent test of clients and connectors.

**How it showed.** Two processes each passed their own rows, with no `in_shardings`. Half of each one's rows were dropped, and both printed one plausible loss.

**Cause.** Only [a split that the user wrote](jit_drops_half_of_each_process_batch.md) was refused. The planner may split such an argument too, at the boundary or inside.

**Fix.** The processes compare hashes of all arrays that each holds for itself, and all raise if those differ. Replicating the argument would not do, since the plan may still read only a part of it on each device.
Scalars and single keys are never read in parts, so they may still differ.

**Test.** `tests/api/test_jit_local_arrays.py`.

**Cost.** Such arrays are hashed at every call across processes. A call that has one and splits a result is now always compared, even if it has no collective.
