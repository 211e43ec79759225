# A job's signal handlers kept a stop from committing

**Found by** an independent attack on the fixes.

**How it showed.** With a SIGTERM handler in the job's file, the command went on, or exited with no commit. A job object's DataLoader raised in the middle of a stop (`sigterm_to_a_job_object_with_a_dataloader_raises`).

**Cause.** The job's code runs in the command's process, after that has set its handlers.

**Fix.** The command sets them again as supervision begins. During a stop it also holds back any handler of SIGCHLD.

**Test.** The last two tests of tests/runtime/test_signals.py.

**Cost.** None.
