# A long run resumed after an edit that changed its earlier batches

**How it showed.** An independent review. A step that had been trained on was added to a list of skipped ones. That spares `batch(0)` and the
committed batch, so the resume exited with 0 once the earlier batches took over 10 s to make.

**Cause.** One hash covered all of a job's source. A comment changes that too, so it could not be allowed to hold a run up for long.

**Fix.** Each commit also records a hash of what `batch` can reach (`input/batch_code.py`): the user's functions, and the numbers, words and small tables
that those read. If that differs, and so do the source or the settings, the earlier batches are made again however long it takes. Their values decide.
Asking for both means that no time, node name or variable can hold up a job that nobody has edited. For a `meshcut.Job` the functions must differ.

**Test.** `test_a_long_run_notices_an_edit_to_its_batch_and_is_not_held_up_by_any_other`, and 23 edits in `tests/runtime/test_batch_code.py`.

**Cost.** Such a resume takes as long as loading all earlier batches, even if the edit was harmless, and says so. If that is longer than a Slurm job's time limit it is
refused. Both name `--allow-change data`. Any edit costs that if `batch` reads a number or a word that is new in each command. `Commit.data` has two more items,
and a commit without them is treated as before.

**What failed.** Making the batches again after every edit would end a requeued job for a comment. The program's fingerprint reads every array, and so a
whole corpus. Comparing a sample of earlier batches would miss one skipped step.

**What remains.** The 10 s still hold for environment variables, for values in a library's objects, for paths, for containers of over 4,096 items and arrays of over 64, for a module
that `batch` imports when it is called, and for the constants of a `meshcut.Job`. An honest requeue changes variables and paths too, and only making every batch again
[tells the two apart](own_data_is_not_watched.md). `test_a_long_run_notices_a_variable_that_changes_its_earlier_batches` is expected to fail.
A [second review](edit_to_batch_is_overlooked.md) found more, of which four kinds remain.
