# `check` of a PyTorch job object could deadlock in its fork

**Found by** the full test suite.

**How it showed.** A test whose `batch` calls JAX stood still, with the fork inside XLA's compiler.

**Cause.** The fork's guard stopped transfers, but JAX compiles first, on threads that a fork lacks. It passed whenever that program was already cached.

**Fix.** Compiling there is an error too, so the eager side falls back to the caller's process.

**Test.** `test_a_job_object_that_cannot_run_in_a_fork_is_checked_and_left_as_it_was`, which now clears JAX's caches.

**Cost.** None.
