# A GPU that computes slowly is not named (open)

**How it showed.** With one of three stand-ins 0.3 s late in every step, no `slow` event came.

**Cause.** All machines' steps take equally long, so the slow one is known only by waiting least. A GPU's collectives run beside its arithmetic, and the host sees neither.

**Fix.** None. Stand-ins do time their waits, and using that would pass the test, but change nothing on a GPU. There it takes events around every collective, which end the overlap, or NVIDIA's profiler. Neither can be tried without a device, and a wrong figure would move healthy machines.

**Test.** `test_a_gpu_that_computes_slowly_is_named` is expected to fail.

**Cost.** None.
