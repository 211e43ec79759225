# A paced copy starved on a slow link that the steps fill

**How it showed.** An independent test of slow events got no commit in 60 s, on links of 30 Mbit/s that its steps use all the time. The copy had a tenth of the link.

**Cause.** [The pacer](../copies-give-way.md), found by leaving parts out, in two runs each. A save took 24 and 30 s without it, 48 and 50 s with only its writes of 32 kB, and 30 and 34 s with writes of 256 kB. Why small writes lose so much under a small send window was not found.

**Fix.** A path that carries under 2 MB/s is not paced, and gets large writes. That test then had its commits in time in two runs of three, against none of four. It leaves a save about 35 s, and saves took 24 to 37 s before there was any pacing.

**Test.** `test_a_copy_that_gets_little_of_a_slow_link_is_not_slowed_further` in [`tests/rpc/test_pacer.py`](../../tests/rpc/test_pacer.py). It covers the pacing, and not the size of the writes.

**Cost.** On such a link only the send window keeps the steps' messages from a copy's queue.
