# A batch loader built another job than the command

**How it showed.** An independent review numbered a vocabulary in the order of a set, and used it in both `batch` and `step`.
The run exited with 0, and no token matched the step's constant. Before the batch hashes, that run was ended.

**Cause.** The hashes compare loaders with each other and with commits. Nothing compared them with the command, whose build
of the job is the one that is traced.

**Fix.** The program carries a sample of the command's `batch(0)` again, which each loader must reproduce but for rounding
(runtime/loader/data_sample.py). The commit log does not hold it.

**Test.** `test_a_loader_must_build_the_job_that_the_step_was_traced_from`.

**Cost.** 2 kB for each leaf in the program. The time was not measured.
