# Under `meshcut.jit`, one process with another shape left the others waiting

**How it showed.** If one process alone passed a new shape, the others waited in their collective. Two processes could also run
two different plans that both had compiled before. docs/jit.md admitted the first.

**Cause.** Processes compared only a plan's first call.

**Fix.** A plan with collectives is compared at every call. The first process collects the hashes and answers the others, so the
requests grow with the number of processes and not with its square, and each key is deleted once read.

**Test.** `tests/api/test_jit_across_processes.py`, cases `new`, `crossed` and `cleared`.

**Cost.** In several processes such a call goes through Python, and waits for two exchanges with the coordination service. It does
not wait for the devices. One process is unaffected.

**What failed.** A process that dies or pauses inside a user's own loop is still found only by JAX's own heartbeats. Meshcut
starts no process there, and cannot abort JAX's collectives.
On JAX 0.12.1, clearing the caches in one process alone still hangs the next call. Plain `jax.jit` hangs there too, so the
test does not clear them on that release.
