# A reused import ran with the last call's settings

**How it showed.** An independent review swept over sizes 1, 2 and 3 with code that can run only once. With a `jax.jit` or a
`functools.cache` in it, every call got size 1. An edited script that it ran by its path, a new file in a folder that it listed, and a
change to a closure, a default argument, a large array or anything beside a lock also went unnoticed.

**Cause.** Only globals were put back. Functions and large arrays counted by their identity, what could not be pickled as unchanged,
and folders and files of code outside `sys.modules` not at all.

**Fix.** Reuse clears JAX's caches, and the user's that were empty. The hash of the state follows the user's functions and classes, and
skips only the very object that cannot be pickled. Scripts count by their stamps, and folders by their listings.

**Test.** Nine new cases of the two tests of such a module, in `tests/runtime/test_job_code.py`.

**Cost.** Each call from Python hashes the arrays that the job's modules hold in memory. After a reuse, the caller's own jitted functions
compile again. Neither was measured.

**What failed.** Python has no audit event for `os.path.exists`, so a file that has appeared since is a known issue.
