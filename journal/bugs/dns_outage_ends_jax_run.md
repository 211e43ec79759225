# A recovery without DNS ended a run on the jax engine with "Fix the job"

**How it showed.** `dns_outage_ends_jax_run` and `jax_name_outage_ends_the_run`.

**Cause.** The failed look-up was an exception like the job's own, and those get three tries with no wait.

**Fix.** It is a network fault of the worker that made it, so it gets ten minutes, and a spare.

**Test.** `test_a_recovery_on_the_jax_engine_outlasts_an_outage_of_names` in tests/runtime/test_outages.py.

**Cost.** A name that never resolves ends the run after ten minutes, as on the native engine, and not at once.
