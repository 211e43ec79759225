# One stuck host hangs `submit`

**Found by.** An independent test of the launchers.

**How it showed.** A login script that blocked kept the command waiting in silence.

**Cause.** A question had no deadline.

**Fix.** Each has 60 s, after which the host counts as silent. All hosts are asked at once, and a silent one is not asked again. A host also confirms its orders, and the end of a run does not wait for one that has not.

**Test.** `test_a_host_whose_login_is_stuck_counts_as_silent` in `tests/deploy/test_surroundings.py`.

**Cost.** None.
