# A job with no file resumed on another corpus

**How it showed.** An independent review edited a token file between two calls of `meshcut.train` with a `meshcut.Job`. It
resumed. Lists of dataclasses, and records such as `[1, 23]` and `[12, 3]`, also had equal hashes, and a mapped file that had
been deleted ended the run.

**Cause.** Sources were recorded only as they were made, which for such a job is before the call. Records were hashed with
nothing between them.

**Fix.** A source is also recorded when `batch(0)` calls it, and the loader fetches those hashes from the serving process.
Records are delimited, the fields of dataclasses count, and a deleted file is hashed from memory.

**Test.** `test_a_job_object_does_not_resume_on_another_corpus`, `test_corpora_that_differ_have_other_hashes` and
`test_a_mapped_file_may_have_been_deleted`.

**Cost.** Such a job now reads its corpus once, as a job file does. Not measured.
