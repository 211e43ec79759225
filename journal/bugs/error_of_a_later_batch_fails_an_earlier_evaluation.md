# The error of a later batch failed an earlier evaluation

**Found by** an independent review of the fix for a job object's stuck batch.

**How it showed.** `batch(101)` raised, and none of 99 reported steps was committed. One `OSError`, or one slow batch of a job with an SQLite connection, also ended a run that used to finish.

**Cause.** That fix answered every request with the job's first error, and never used a thread again that it had given up.

**Fix.** An error answers only for its own function, from its number on. Unless it is one of Meshcut's refusals, it is forgotten once an earlier batch has been made again, which puts a cache of shards right.
At first only an `OSError` was, which a review found too narrow for HTTP and SQLite.
A batch that fails on a new thread is tried on the old one, once that has woken.

**Test.** The first three in `tests/api/test_job_object_faults.py`.

**Cost.** A cache that an earlier batch does not put right, such as a list that was half filled, is used as it is, as in earlier releases.
