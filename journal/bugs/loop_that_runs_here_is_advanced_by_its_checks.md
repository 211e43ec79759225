# A loop outside a fork is advanced by its checks

**Found by** an independent test of the loops, before their release.

**How it showed.** A curriculum with an open connection got later epochs, with exit code 0.

**Cause.** It cannot run in a fork, so checks iterate the user's own object, and a longer second reading was believed.

**Fix.** Each reading has its own values of the user's variables (`data/variables.py`). At first that left out any value but plain data, such as a date, as an independent test found. Earlier passes are skipped only if they have left those as they were. Any skip is proved by a replay at the last step, where it used to be believed after 32 records. A second reading that differs ends the run. A count that is kept elsewhere, as in an `itertools.count`, cannot be set back, and that part is open.

**Test.** `tests/data/test_outside_forks.py`, and `test_outside_a_fork_a_longer_second_reading` in `tests/data/test_passes.py`. The expected failure is in `tests/known_issues/test_open_data_order.py`.

**Cost.** A resume of a stream that changes its variables, if only in `set_epoch`, replays its earlier passes. After a skip, the last step waits for a replay of the whole run's data.
