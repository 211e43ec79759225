# A standby that had restarted got no history

**How it showed.** In the independent check's run 16 nothing was flagged, but one recovery seemed to take 80 s, where 27 s is usual. `status` had shown commits
after 30 s. The leader's disk was dead, and the standby, which had just restarted, was sent no event for 76 s. Those events were lost.

**Cause.** A standby answers each message of events, and the leader read only two answers a second. So they piled up, and hid the end of the connection
until the last was read. The longer the run had lasted, the longer that took.

**Fix.** The leader reads each answer as it comes, and sends its pings from another task.

**Test.** `test_a_standby_that_restarts_gets_the_history_again_…` in `tests/runtime/test_services.py`.

**Cost.** None.
