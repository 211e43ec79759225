# A service that was killed while its command started ended the command

**How it showed.** In the independent check's run 18, three faults at a time were drawn at random. One killed a child of a `train` that was still starting.
That command ended with code 1 and "ValueError: file descriptor cannot be a negative integer".

**Cause.** A coordinator or an agent is started early, and told later to begin. If it had died by then, the failed send closed the channel, and the supervisor
polled the closed socket. A stop signal that came just as a service ended did the same.

**Fix.** A failed send closes nothing. The next check reads the child's last word, or else replaces it and repeats what it was told.

**Test.** `test_a_service_that_ended_just_before_it_was_told_something_…` in `tests/runtime/test_services.py`.

**Cost.** None.
