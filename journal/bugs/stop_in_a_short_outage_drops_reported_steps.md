# A stop in a short outage of the log dropped reported steps

**Found by** an independent test of the operator's tools.

**How it showed.** SIGTERM came in an outage of the bucket that lasted 25 s. The command exited with 1 before its end, with 157 steps uncommitted.

**Cause.** Two older limits came before the documented one. A stop gave up on a failing log after 5 s, and a leader with a standby stepped down after 10 s.

**Fix.** A leader that is to leave and owes a commit keeps trying, up to twice `--stall-limit` for a stop, and once that for a hand-over. One that owes nothing leaves as before.

**Test.** `test_a_stop_waits_for_the_commit_log_up_to_its_limit` in `tests/simulation/test_stops.py`.

**Cost.** A leader that alone cannot reach the log hands over after a minute, and not after 10 s.
