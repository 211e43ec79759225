# The user's optimization barrier was dropped

**How it showed.** In `optimization_barrier_dropped.py`, `barrier(x + M) - M` rounded nothing on either engine. The same
happened inside an interpreted Pallas kernel.

**Cause.** Passes and the CPU backend took every barrier for a checkpoint's, which only keeps recomputed work apart, and
deleted those that did not. The barriers of the FFT's rule were deleted too.

**Fix.** The importer follows each float of a user's barrier with `materialize`, which nothing sees through. Code that a rule
emits is under a named scope, and the CPU backend leaves the barriers in it alone.

**Test.** `tests/api/test_barriers.py`. Its FFT passed before as well, so no harm from deleting those barriers has been
shown.

**Cost.** Not measured. Each float behind a user's barrier is completed and stored, and no cast moves through it. Such
programs get a new fingerprint.

**What failed.** An independent review found the barrier still deleted inside a `jax.jit` function or a `fori_loop` that a kernel calls, because only the
call was under the scope. Inlining now adds the call's location to the barrier's: `test_it_holds_in_the_functions_and_loops_that_a_kernel_calls`.
