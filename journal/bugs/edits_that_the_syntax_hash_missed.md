# The hash of a job's syntax missed four kinds of edit, and held up a job that nobody had edited

**How it showed.** An independent review of [the fix that counts every edit](edit_to_batch_in_a_long_run.md). A resume exited with 0 after an edit that changed `batch(1)`, if the edit was:

1. to a configuration that the job loads by its path and puts in `sys.modules`, as `importlib`'s own recipe does. Beside the job's file that had been noticed before;
2. to a module behind a library that only some batches import, even in a short run;
3. to a module that `python -m package.script` imports relatively, for a `meshcut.Job`;
4. to such a script's files, between two of its calls.

A job whose library imports a module only to make a cache was taken for edited at its first resume. And `submit` made the earlier batches again without a word. A script ended with `RecursionError` if it named, but never imported, a module too deep to parse.

**Cause.** The first was neither a script, being in `sys.modules`, nor an import of the job's. The second was in the hash of the syntax but not in that of the text, and if the text
is the same the syntax is not looked at. The script was parsed without its package's name. The fourth recorded the new text with the old code's batches.
The second command imported less than the first. `submit` keeps the output of its dry run, and the notes went there.

**Fix.** A module that Python's own loader reads for a job file counts as a script, unless the job has written it. The hash of the text covers all that the other does.
The script has its name. Once its text differs from that at the first call, both are hashed, which matches neither. The process that finds out which files the job reads
once it has its caches also hashes the code that it then runs. With `--json` a dry run's notes go to standard error. A module too deep to parse has no imports.

**Test.** `test_a_long_run_notices_an_edit_to_a_module_outside_its_folder`, `test_a_long_run_is_not_held_up_by_a_module_that_only_made_its_cache` and
`test_the_dry_run_behind_submit_…` in `tests/runtime/test_other_data.py`. `test_a_scripts_relative_imports_count`, `test_a_module_that_is_…` (two) and `test_a_script_that_is_edited_as_it_runs_…` in `test_batch_code.py`.

**Cost.** `Commit.data` has `later syntax` if the job made a cache. A job of the first two kinds makes its batches again once if an older version wrote its commit, and so does the next
command after an edit of the fourth. After a change of Python the first new comment or path counts as an edit, since syntax trees differ between releases. Time was not measured.

**What failed.** Nothing was found that tells what text a script's modules ran, since Python keeps none. So a constant that is edited between the import and the first call is still recorded
as if it had run, and that case of the last test is expected to fail. Going by the files' times would hold up, at every resume, each script that generates a module or is copied to a node
whose clock differs. Reading the files of the calling frames would cover a launcher, but one that pickles the job runs its old text, so an edit would hold that up for nothing. Neither was built.
