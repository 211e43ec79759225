"""The input pipeline, which gets batches from the job's code to the workers.

Each machine has one batch loader (`loader`), the process of the machine's agent that runs the user's code.
It writes the batches of the next few steps into a ring buffer in shared memory (`ring`), where workers read them:

    job.batch(n) -> batch loader -> ring buffer -> workers

Both ends copy blocks with `block_files`. What a caller gives, and gets back, travels in `parcels` instead.
The loader builds the job in its project's copy, and hashes each batch so that it can be compared.
For a job that has no file, it asks the process that called `train` for each batch instead (`remote_job`),
whose own thread makes it (`errands`).
An error there that the caller is not shown waits in `unseen_errors` for the next run.
After a resume, a `rechecker` beside it makes the earlier batches again.
"""
