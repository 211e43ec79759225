# In a sweep, a library kept the first call's settings

**How it showed.** An independent review had `build` assign to `config.lr`, which `src/model.py` read. The second
`meshcut.train` trained with the first one's rate. A value that the caller assigned to `config` was ignored without a word.

**Cause.** `config` lay beside the job and was imported afresh. `model` lay elsewhere, stayed, and held the old `config`.

**Fix.** A package that imports an unloaded one is unloaded too. If the caller's copy of a module has other plain values than
the job's, a warning names one. They cannot be honoured, because loaders run the file, and a refusal would also stop a
notebook whose file was edited.

**Test.** `test_a_library_sees_the_same_copy_of_a_module_as_the_job` and
`test_a_caller_is_told_that_the_job_does_not_see_what_it_assigned_to_a_module`.

**Cost.** Each call reads the source of the user's loaded libraries. Not measured. A module that can be imported only once
[failed at the second call](module_that_registers_once_fails_again.md).
