# `calibrate` waits for ever, and a pod that keeps failing is replaced for ever

**Found by.** A reading of the known limits.

**How it showed.** `calibrate --machines 2` with no agent printed nothing and never ended. A Job with one pod that could not start held all its other nodes.

**Cause.** `calibrate` is a run, and a run waits for machines without limit. The Job allowed each index a million failures, since evictions counted as failures.

**Fix.** `calibrate` says what it waits for, and exits with 1 after 15 minutes with no new step or machine. The Job ignores evictions and stops, gives an index up after 20 failures, and fails once it cannot do without that index.

**Test.** `test_the_command_gives_up_on_a_machine_that_never_comes` in `tests/runtime/test_calibration.py`, and `test_a_job_fails_if_it_needs_a_pod_that_keeps_failing_but_not_for_evictions` in `tests/deploy/test_kubernetes.py`.

**Cost.** Kubernetes never resets the count, so 21 crashes of one index count even if weeks of training lie between them. Submitting again resumes the run.
