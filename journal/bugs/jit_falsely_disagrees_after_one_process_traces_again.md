# Processes disagreed after one of them cleared its caches

**Found by** an independent test of clients and connectors.

**How it showed.** After `jax.clear_caches()` in one process, the same calls raised `ProcessesDisagree` in both.

**Cause.** A plan without collectives is compared once, and the note of that was cleared with the caches. One process then made a comparison that the other did not, which put them out of step.

**Fix.** The note is kept for the life of the process, by the program's description.

**Test.** `tests/api/test_jit_local_arrays.py`.

**Cost.** None.
