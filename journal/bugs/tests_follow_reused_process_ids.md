# Tests and the checker followed ids that had been reused

**How it showed.** CI failed in four ways: a pod's command got SIGKILL as it started, a standby died, `test_no_process_outlives_submit` passed where it should fail, and two workers seemed to hold a stranger's 723 MB. An independent test showed that ids come round every 31 s under the suite, and forced each of the three causes.

**Cause.** The tests'. psutil stops guarding an id once it has seen its process gone, so a clean-up killed whoever had it next. `process_iter` keeps objects by id, so a watcher with a reused one was not seen. The checker read `/proc` by a bare id. That the first cause killed the pod and the standby is likely, and not proved.

**Fix.** As root, each of pytest's workers has a PID namespace. A command's signals, `kill_all` and the checker's readings go through a pidfd. Slurm's tests list processes afresh.

**Test.** tests/checker/test_thread_ids.py, and `test_each_worker_has_process_ids` in tests/test_setup.py.

**Cost.** Three more processes for each worker.
