# A change of data or configuration after batch(0) went unnoticed

**How it showed.** It was a known issue, with no script: a resume or a new loader went on with an edited file if `batch(0)` stayed the same.

**Cause.** Nothing else was compared.

**Fix.** A commit records the hashes of its own step's batch, which add up over rows and so hold on any mesh. A resume makes that batch again in the command, and
refuses with exit code 2. The command may round differently from a loader, so a difference is confirmed by a process with a loader's environment (`launch/data_check.py`).
A new loader first repeats its predecessor's last batch. A configuration file matters through the program or the batches, and both are now compared.

**Test.** `test_other_data.py`: the resumes, and `test_a_new_loader_must_make_the_batches_that_the_old_one_made`.

**Cost.** A resume makes one whole batch in the command, so a `Stream` is replayed twice. A refusal takes one more start of Python. Not measured.

**What failed.** This left an edit to a user's own data that spares the first and the last batch, until [its files were watched](own_data_is_not_watched.md). Noticing it means making every batch of the run again. Hashing each file
that the job opens would refuse honest jobs, which also read logs, credentials and files of their own machine. An edit to later batches alone is no mixture: it gives one run on the new data.
