# On a busy machine, Gloo's waking waits hid a deadlock

**How it showed.** In an independent review, 16 workers of the jax engine shared a core with ten busy programs. Their deadlock was found after 35 s.

**Cause.** A worker reports no stall while one of XLA's threads is runnable, since it may have work. Gloo's waits now wake four times a second, so under load some worker's thread often is. A pool of workers also began its 6.5 s afresh at each such report.

**Fix.** A thread inside such a wait is excused only if it has had no core from one sample to the next. A pool goes by the workers' own waits, as a run does, and distrusts them only after a reply or a pause of its own.

**Test.** `test_a_thread_that_is_runnable_in_gloos_wait_hides_a_deadlock_only_if_it_is_starved`, and `test_a_deadlock_is_timed_by_the_workers_own_waits`.

**Cost.** None.
