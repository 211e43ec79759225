# A requeued job was held up or refused for a new copy of its corpus

**How it showed.** An independent review of [the fix for large corpora](large_corpus_is_compared_by_size.md). A job that copies over 16 GiB or 4,096 files to its node's disk
gets other times at each requeue. So every allocation made all earlier batches again, until that outlasted the time limit and the job was refused.

**Cause.** Files beyond those limits counted by their times, which no copy keeps.

**Fix.** In a Slurm job every watched file on a local file system counts by its contents. The node's disk bounds that work.

**Test.** `test_a_requeued_job_knows_another_nodes_copy_of_a_large_corpus_by_its_contents`, which also has a stale copy.

**Cost.** The command reads that copy once before the first step (not measured). Such a run makes its earlier batches again when it moves into or out of Slurm.
A `touch` of a large corpus on a shared file system still has that effect too.

**What failed.** Going on whenever all the times differ would let a stale copy through.
