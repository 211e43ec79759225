# A reopened run took wrong learning rates

**Found by.** An independent test of clients and data.

**How it showed.** Up to 65 steps were committed with wrong rates.

**Cause.** The audit ran the job's code on a thread beside the user's loop, and the two shared a scheduler and the global generators.

**Fix.** The audit gets batches only while a method of the run waits. See [the design](../one-feed.md).

**Test.** `tests/api/test_open_data.py`: `test_the_audit_never_runs_the_jobs_code_beside_the_loop`.

**Cost.** During the audit, each method may wait for one earlier batch.
