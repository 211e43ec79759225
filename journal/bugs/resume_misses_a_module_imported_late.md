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

**What failed.** Making the earlier batches again at every resume, for up to 10 s, was weighed and not built. It would leave long runs as they were, replay a `Stream` once more, and hang on a batch that waits for a file which is gone.
Counting every `meshcut.Job` as edited [was tried](edit_to_batch_in_a_long_run.md), and held up unedited ones.

**What remains.** Once the earlier batches take over 10 s to make, an edit is still missed in a module that no import statement leads to, if:

- a `meshcut.Job`'s script or notebook has imported it from outside its folder by the end of `batch(0)`. The `library_atop_a_script` case is expected to fail. Naming every module that the caller has loaded
  would cover that. It was not built, since a whole checkout or a launcher's own modules would then be in every commit, and an update to any of them would hold the run up;
- only a later batch puts its folder on `sys.path`.

In a run of any length, a job file's module is not seen if only a process that the job has started imports it, or if 1,024 others came first. Nothing was tried for those.
