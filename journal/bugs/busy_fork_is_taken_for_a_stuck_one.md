# A busy fork was taken for a stuck one

**Found by** a full run of the tests.

**How it showed.** A loader was refused for giving other records each time. A fork that held the GIL for 3 s moved its loop into the process itself, where workers have other seeds.

**Cause.** All threads but one were waiting, and that one was taken for the watcher. It was the busy thread, and the watcher was waiting for the GIL.

**Fix.** The watcher has a name. All other threads must be waiting while it sleeps. An independent test then ended a run with short timed waits in a second reading. So a record that is passed over counts as progress, and that reading can move into the process too.

**Test.** `test_one_that_holds_the_gil_is_not` in `tests/data/test_outside_forks.py`.

**Cost.** None.
