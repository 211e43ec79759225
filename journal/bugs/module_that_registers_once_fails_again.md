# A module that may register only once failed at a process's second call

**How it showed.** An expected failure in `tests/runtime/test_job_code.py`. In a sweep, the second `meshcut.plan` raised
while importing a module that registers a name, as `@gin.configurable` and Abseil's flags do.

**Cause.** The fix for [stale code in a second call](second_train_in_a_process_runs_stale_code.md) imports the job's modules afresh.

**Fix.** A fresh import is still tried first. If it fails, the last call's modules are used again, with their globals put back,
but only if a fresh import would have made the same: the source, the environment and the files that they read are
unchanged, and so is the pickled state of every global. Otherwise the error says to start a new process. Gin has a switch
for notebooks, which is now on while a job is loaded.

**Test.** `test_a_module_may_register_itself_…`, which now also sweeps a setting,
`test_such_a_module_is_not_used_again_if_a_fresh_one_might_differ`, and `test_code_that_uses_gin_…`.

**Cost.** A call from Python pickles the globals of the modules that the job imported. Not measured. The tests need `gin-config`.

**What failed.** For other libraries, an edited module still fails, loudly, as `importlib.reload` does: only the library could undo
its registration. Importing the library afresh too would drop, without a word, what the caller had set in it.
