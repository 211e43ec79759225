# A submitted job failed on a file that it had written itself

**Found by** an independent test of the operator's tools.

**How it showed.** A late batch added to `lengths.json`, which the job reads as it is built, and the first requeue ended as `FAILED`. If a program that the build started wrote the file, no submission could train.

**Cause.** Only the writes of the starting command's own Python were seen.

**Fix.** A loader or command that writes a compared file leaves a mark in the user's cache, for this submission alone (`job/own_writes.py`).

The run's storage would suit the marks better, but a loader has no way to it. A start that lacks the cache, such as a new pod, refuses the file as before.

**Still open.** A file that another program writes for the job is refused if it differs. Taking it for the job's own if it was written at each start [trained an edit](queued_job_trains_an_edit_that_a_program_renders.md).

**Test.** `test_a_job_starts_again_although_it_has_written_a_file_that_it_reads`.

**Cost.** One more audit hook in the loaders of a submitted job that has such files.
