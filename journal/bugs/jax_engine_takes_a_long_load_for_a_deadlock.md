# The jax engine took a long load for a deadlock

**How it showed.** In `jax_engine_takes_a_long_load_for_a_deadlock.py` a program that needed over 6.5 s to load was aborted at every try.

**Cause.** Only the work of threads named `tf_XLA…` is progress. The pool that loads code keeps the name of the thread that started it.

**Fix.** That thread is named `tf_XLA` while it makes the client, so all of XLA's pools count. The load stays watched.

**Test.** `test_xla_loads_code_on_threads_whose_work_counts_as_progress`, and `test_a_load_that_hangs_is_found`.

**Cost.** None.
