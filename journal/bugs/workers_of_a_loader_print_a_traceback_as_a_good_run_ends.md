# A loader's workers printed a traceback as a good run ended

**How it showed.** CI failed once, in `test_a_run_goes_through_epochs_a_kill_and_a_resume_as_an_undisturbed_one[workers]`, on one line of a traceback.
A DataLoader with two workers and 100 tensors in a batch showed it in one run of six, in Python's `resource_sharer`.

**Cause.** A tree of processes was killed a generation at a time, 2 ms apart. A worker that was handing a tensor to its parent saw the parent go, and began to say so before it was killed too.

**Fix.** One function, `orphans.kill_trees`, stops a whole tree, waits until no thread of it can run, and only then kills. The fork server ends a loader that way too. Eighteen more of those runs printed nothing.

**Test.** tests/system/test_orphans.py.

**Cost.** Ending a tree waits for its processes to stop, for half a second at most.
