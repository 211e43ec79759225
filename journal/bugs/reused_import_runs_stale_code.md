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

**Files that were not there.** Python has no audit event for `os.path.exists`, so a file that appeared later was still missed. While a call from
Python runs a job file, `os.stat`, `os.lstat` and `os.access` are now wrapped, and failed opens and imports are noted (`frontend/lookups.py`). The import is not used again if one of
those paths has appeared or gone, or a file whose size it asked for has changed.
`test_such_a_module_is_not_used_again_once_a_file_that_it_missed_has_appeared` has four ways to look. Comparing the listing of the working
directory instead would have ended every sweep that makes its run directories there. What a library in C looks for, or a database answers, cannot be seen from Python, as with
[data](own_data_is_not_watched.md). Only running the code again could show it, and that is what such code does not allow. An expected failure shows it. Never
using an import again would [end every such sweep](module_that_registers_once_fails_again.md) at its second call.
