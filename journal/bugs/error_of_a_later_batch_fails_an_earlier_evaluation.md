# The error of a later batch failed an earlier evaluation

**Found by** an independent review of the fix for a job object's stuck batch.

**How it showed.** `batch(101)` raised, and none of 99 reported steps was committed. One `OSError`, or one slow batch of a job with an SQLite connection, also ended a run that used to finish.

**Cause.** That fix answered every request with the job's first error, and never used a thread again that it had given up.

**Fix.** An error answers only for its own function, from its number on, and all calls are made on one thread.
Forgetting the error once an earlier batch had been made again [trained on half a cache](job_object_trains_on_a_half_filled_cache.md), and was undone.

**Test.** `test_the_error_of_a_later_batch_fails_no_earlier_evaluation`, `test_a_connection_that_is_tied_to_its_thread_outlives_one_slow_batch`.

**Cost.** None on the step's path.
