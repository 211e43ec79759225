# An error that the caller never saw left a half-filled cache for the next run

**Found by** comparing the retries of a job object with a loop on one device.

**How it showed.** A read failed once, halfway through a shard, and a second `train` or `run.step()` with the same function trained on half of it. Nobody had been told of the error. The batch had been made ahead of a run that stopped early, or by a probe beyond the last step, or after Ctrl-C, where `run.steps_done` dropped its error.

**Cause.** [An error was final](job_object_trains_on_a_half_filled_cache.md) only for the run in which it happened.

**Fix.** Each error is kept with the function until the caller has been shown it (`runtime/loader/unseen_errors.py`). The first run that would go beyond its batch raises it.

A caller who has seen the error and tries again gets a second call, as in their own loop, with whatever that call then returns. Refusing it would end every loop that retries a failed read.

**Test.** The three tests from `test_an_error_ahead_of_a_runs_last_step_is_raised_by_the_next_run` on, and `test_a_caller_who_has_seen_the_error_may_try_again_as_in_a_loop`.

**Cost.** One lookup in a dictionary for each method of an open run. A function with such an error stays in memory.
