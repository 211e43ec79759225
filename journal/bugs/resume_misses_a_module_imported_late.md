# A resume missed an edit to a module that only a later batch imports

**How it showed.** An independent review of [the hash of a job's syntax](edit_to_batch_in_a_long_run.md). `batch(1)` imported a module by a computed name, or through a library's indented `import`.
After an edit to that module the resume exited with 0, although the batch had changed. For a job file that happened however short the run was.

**Cause.** The command hashes the modules that building the job and `batch(0)` import, and those that import statements lead to. Only the batch loaders saw the others. So no hash changed, and nothing was made again.

**Fix.** A loader reports the name and a hash of each module of the user's that a later batch imports, or that the job uses and its caller had imported before. For a `meshcut.Job` the calling process tells the loader,
and the command adds the modules that it has loaded from the script's folder. The leader gathers them, and each commit passes them on. A resume hashes the modules of those names, without importing them.
If one differs, the earlier batches are made again, and their values decide. Going by the commit's names is what spares an unedited job, whatever else each process has imported.
If one cannot be found, they are made again only if that takes under 10 s, and a batch that can no longer be made refuses nothing. Machines, replays and takeovers compare none of these hashes.

**Test.** The four `computed_name` cases of `test_a_resume_notices_any_other_choice_…`, `test_a_module_that_one_batch_imported_…` and `test_a_module_that_a_resume_cannot_find_…` in `tests/runtime/test_other_data.py`.
`test_machines_and_replays_may_import_other_modules_…` in `test_hashing.py`.

**Cost.** `Commit.data` has an `import` item for each such module, and a loader's hashes have it once in each generation. A leader gathers at most 1,024. A job that has none records nothing more.
The text is hashed, so a new comment in such a module holds a resume up, once. One that is [generated with another text at each start](generated_code_counts_as_an_edit.md) can do so each time.
A commit of an older version names none. Time was not measured.

**What failed.** Counting every `meshcut.Job` as edited [was tried](edit_to_batch_in_a_long_run.md), and held up unedited ones. Four more attempts are described below.

**An independent review** found five faults, which are fixed:

- Modules that the hash of the syntax covers were told by their text. So an edit was missed if the module had, before or after it, the text of another, as after `cp default.py config.py`. They are now told by name.
- The hash of the text left out a module that the caller had imported and that only a later batch's library leads to. With the same text the syntax is not looked at, so an edit to it was missed.
- Loaders reported the modules that the syntax covers too. A caller that had imported a checkout of SciPy got commits of 28 KB, where 0.7 KB is usual, and etcd never deletes an entry. The program now names them, and such a commit has 1.1 KB.
- A module of a checkout of JAX or NumPy was listed but never found, so each resume made batches again for up to 10 s. Loaders leave those out.
- A full list hid later modules even in a short run. It now counts as a module that is not found.

The tests are `test_a_resume_notices_an_edit_to_a_module_that_no_…`, `test_a_resume_notices_an_edit_to_a_callers_module_…` and `test_commits_are_not_swollen_…` in `test_other_data.py`, and `test_a_loader_reports_no_module_…` in `test_batch_code.py`.
The command follows the import statements once more, which was not timed. A commit that lists 1,024 modules has 45 KB or more.

**What remains.** An edit to a module that no import statement leads to is still missed in four cases. Each has a test that is expected to fail. Each attempt below passed that test, and was undone because it
held up a job that nobody had edited. Under Slurm such a job is refused once its loading so far outlasts one allocation. The first three cases need a run whose batches take over 10 s to make again.

- A `meshcut.Job`'s script or notebook has imported it from outside its folder by the end of `batch(0)` (`library_atop_a_script`). Listing every module that the caller has loaded was tried.
  Then a launcher's own module, which differed between nodes, counted as an edit. That failed the `launchers_module` case of `test_a_long_run_is_not_held_up_by_a_module_that_it_does_not_use`.
- Only a later batch puts its folder on `sys.path` (`late_folder`). Recording the module's path beside its name was tried. Then a job that had been copied to another folder was held up by an edit to the old copy,
  which failed the `old_copy` case of that test. Only the batch itself knows which copy it would import now.
- 1,024 others came first (`too_many`). Counting a full list as an edit was tried, and made all of an unedited job's batches again. A list without a limit would outgrow an entry of etcd if each batch generates a module.
- In a run of any length, only a process that the job has started imports it (`subprocess`). Making the earlier batches again at every resume, for up to 10 s, was tried.
  Then an unedited job hung at a batch that waits for a file which has since been deleted. That can already happen if a listed module is not found, or a variable differs.

**A second independent review,** of cab28dad, found no wrong answer, and changed no source. All 15 example jobs, at their smallest, resumed with the undisturbed digest, and a further resume made no earlier batch again. b72e954f had begun two of them, and two ran on JAX 0.12.2.
With etcd and three agents, one of them killed, an edit to a late module was refused, and the run went on with the undisturbed digest once it was undone. A long run was not held up by a `.venv` beside its script, or by modules generated with the same text or under new names.
It was by [one whose text changes](generated_code_counts_as_an_edit.md). Packages in a plain folder beside a script, as from `pip install --target`, took a commit from 0.6 to 3 KB. It also found [an older false message](late_import_is_called_an_edit.md).

**Since then** [every resume checks its earlier batches](../audit.md). That has replaced these guesses and their tests, and has ended the cases that remained.
