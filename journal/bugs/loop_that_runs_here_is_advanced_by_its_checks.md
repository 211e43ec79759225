# A loop outside a fork is advanced by its checks

**Found by** an independent test of the loops, before their release.

**How it showed.** A curriculum with an open connection got later epochs, with exit code 0.

**Cause.** It cannot run in a fork, so checks iterate the user's own object, and a longer second reading was believed.

**Fix, in part.** There, a second reading that differs in any way ends the run. A stream whose later epochs are all alike still begins with one of those.

**Test.** `test_outside_a_fork_a_longer_second_reading` in `tests/data/test_passes.py`, and the expected failure `test_a_stream_outside_a_fork` in `tests/known_issues/test_open_data_order.py`.

**Cost.** Such a stream that ends early by an error ends the run, which can be resumed.
