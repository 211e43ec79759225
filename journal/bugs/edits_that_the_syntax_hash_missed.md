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

**An edit before the first call.** Python keeps no text of a module, so a constant that was edited between its import and the first call was recorded as if it had run.
Now a file that has changed since the process began is compared with what Python does keep: the script with the code that is still running, and a module with the time and size in its bytecode.
If they differ, the hash matches no text's, so this command and the next each make the earlier batches again. That costs one `stat` for each loaded module, once in a process.
Two more cases of `test_a_script_that_is_edited_as_it_runs_…` show it.

**What failed.** A module's edit is still missed if no bytecode is written, or if another process has since written it anew. The last case of that test is expected to fail.
Going by the files' times alone was tried. It passed that case, but took a script that generates a module and then imports it for edited, and so failed `test_a_script_that_generates_a_module_…`.
Nothing records when a module was imported, so times cannot tell the two apart.
Reading the files of the calling frames would cover some launchers, but one that pickles the job runs its old text, so an edit would hold that up for nothing, and a text given to `exec` has no file. That was not built.
[Counting every launched job as edited](edit_to_batch_in_a_long_run.md) was, and held up unedited ones.

**Since then** [every resume checks its earlier batches](../audit.md). That has replaced these guesses and their tests, and has ended the cases that remained.
