# Code that a job generates anew at each start counts as an edit

**How it showed.** In an independent review of [the hash of a job's syntax](edits_that_the_syntax_hash_missed.md). A job wrote a module that held its own temporary path, and imported it or gave it to `runpy`.
Nobody edited it, yet its resume made the earlier batches again. With b72e954f it did not.

**Cause.** Since [every edit counts](edit_to_batch_in_a_long_run.md), so does the text of all code that the job runs, whether or not `batch` can reach it.

**Fix.** None. It costs time, and never a commit or an answer.

**Test.** `test_a_long_run_is_not_held_up_by_code_that_it_generates_anew_at_each_start` in `tests/runtime/test_other_data.py`, an expected failure.

**Cost.** None.

**What failed.** Leaving the files that the job has written out of `read_scripts` cured it for `runpy`. But then a job that fetches its configuration into such a file resumed with exit code 0
after that had changed `batch(1)`, which b72e954f and the present code both refuse. That is worse, so it was undone.

**Since 13f5b8ae** it also holds for a module that a later batch generates, or that a `meshcut.Job`'s script generates beside itself and imports by a computed name, even if only a comment differs. 8c232e7d did not make the batches again for those.
That is the price of [noticing an edit to such a module](resume_misses_a_module_imported_late.md), and no cure was tried. `test_a_long_run_is_not_held_up_by_code_that_a_batch_generates_anew` shows the first, as an expected failure.
