# A queued job trained an edit of settings that a program renders

**Found by** an independent test of the latest fixes against older builds. It is a regression of [the fix for a job's own writes](job_fails_on_a_file_that_it_wrote_itself.md).

**How it showed.** The build ran `sed` on `config.in`, and read the result. The template was edited while the job was queued, and the job trained the edit.

**Cause.** A file that was written anew at each start counted as the job's own. What the program reads cannot be seen, so that file is the only trace of an edit.

**Fix.** That exemption is removed, and such a file is compared as any other.

**Options that lost.** Refusing it only if the job that is built differs would miss a value that [the walk does not find](queued_job_trains_an_edit_that_the_walk_misses.md).

**Test.** `test_an_edit_of_settings_that_a_program_renders_is_refused`.

**Cost.** A job that reads a file which a program writes differently each time, such as a date, is refused again. It can take the program's output from a pipe.
