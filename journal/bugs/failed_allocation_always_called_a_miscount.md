# Every failed allocation was called a miscount

**How it showed.** An independent review lowered a running worker's limits, which showed three faults.

1. A machine that refused memory well within the bound ended the whole run at once, with "Meshcut has miscounted". Before the bound was enforced it was retried.
2. After a `MemoryError` on the native engine, the same worker replayed the finished steps and failed again, so five steps were lost.
3. The message says to raise `MESHCUT_IDLE_MIB`. That did not move `RLIMIT_DATA`, so a miscount of 2 GB was refused however far it was raised.

**Cause.** The guard took any failure for one at its own limits, replaced only a worker that was stuck inside XLA, and derived the kernel's limit from `peak_bytes` alone.

**Fix.** After a failure within the bound, the guard asks the system for the room that the bound still allows, without touching it. If that is refused too, the
fault counts as a crash of that rank, as a kill for memory does. A worker is replaced after any failed allocation. The kernel's limit leaves at least the room that `process_bytes` does.

**Test.** `test_a_machine_that_refuses_memory_within_the_bound_costs_only_time`, and `test_a_raised_idle_estimate_also_raises_the_kernels_limit`.

**Cost.** A machine that is always short is tried ten times if there is no spare. A shortage that ends between the failure and the probe is still called a miscount.
