# A long run resumed after an edit that changed its earlier batches

**How it showed.** An independent review. A step that had been trained on was added to a list of skipped ones. That spares `batch(0)` and the
committed batch, so the resume exited with 0 once the earlier batches took over 10 s to make.

**Cause.** One hash covered all of a job's source. A comment changes that too, so it could not be allowed to hold a run up for long.

**Fix.** Each commit records a hash of the syntax trees of the job's files, and of its settings (`input/job_syntax.py`). If that differs at all, the earlier
batches are made again however long it takes, and their values decide. Comments, docstrings, absolute paths in settings and the environment are not in it.
A library that the caller had imported before the job now counts too. For a `meshcut.Job` the files are the calling script and its modules. A notebook
has none, so for a `meshcut.Job` the functions that `batch` can reach still count (`input/batch_code.py`).

**Test.** `test_a_long_run_notices_an_edit_to_its_batch`, `test_a_long_run_is_held_up_once_by_an_edit_…`, `test_a_long_run_of_a_job_that_a_script_passes_…`
and `tests/runtime/test_batch_code.py`. Two expectations were reversed on purpose: an edit that `batch` cannot reach used not to hold up a job that has a file,
in that file and in `test_a_long_run_notices_an_edit_to_its_batch_and_is_not_held_up_by_any_other`.

**Cost.** A resume after any edit, even of a learning rate, takes as long as loading all earlier batches on one machine, and says so with an estimate. If that is
longer than a Slurm job's time limit it is refused, since each allocation would begin it anew. Both name `--allow-change data`. So editing the files of a
submitted job can delay or end it when it is requeued. The next commit records the new hash, and a recovery or a takeover compares nothing.
With 2,000 earlier batches of 10 ms each, a resume after an edit took 22.9 s at 7b6d6779 and 2.0 s at b72e954f, by the medians of three alternating runs with equal digests.
It took about 2 s on both with no edit, with a new comment, with `--allow-change data`, and the second time.
Each command parses the job's source a few more times. None of this was measured. `Commit.data` has `syntax` in place of `batch code`.
An older commit is compared by the text, so there a comment or a path counts, once.

**What failed.** A hash of the code and the constants that `batch` can reach [missed edits](edit_to_batch_is_overlooked.md) in two reviews running.
The program's fingerprint reads every array, and so a whole corpus. Comparing a sample of earlier batches would miss one skipped step.
Hashing whatever modules a process has loaded would hold up an unedited job, because a later batch or the caller may have imported more.
Counting a variable that the source names, an absolute path and whatever a `meshcut.Job` may have been given as edits was tried too. It caught all of the cases below but the notebook's, which was not run.
But it made every earlier batch again when an unedited job had only another node's name or scratch folder, which failed `test_a_long_run_is_held_up_once_…` and `test_a_long_run_of_a_job_that_a_script_passes_…`.
Under Slurm that would refuse such a job as soon as its loading so far outlasted one allocation.

**What remains.** The 10 s still hold for environment variables, for settings that are absolute paths, and for the values that a `meshcut.Job` gets from a notebook,
from its script's arguments or from a text that a launcher runs. All of those may differ in a job that nobody has edited, and only making every batch again [tells the two apart](own_data_is_not_watched.md):
a job that reads `NODE` for a log's name and one that reads it to skip a step show the same to any check that leaves that step out.
Modules that are imported by a computed name have [a file of their own](resume_misses_a_module_imported_late.md).
`test_a_long_run_notices_a_variable_that_changes_its_earlier_batches`, four cases of `test_a_resume_notices_any_other_choice_…` and `test_in_a_notebook_an_edit_to_a_constant_counts` are expected to fail.

**Since then** [every resume checks its earlier batches](../audit.md). That has replaced these guesses and their tests, and has ended the cases that remained.
