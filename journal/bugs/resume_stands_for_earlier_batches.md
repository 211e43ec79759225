# A resume could stand for hours, in silence or for nothing

**How it showed.** An independent review found that the first resume of any job that makes a cache made all its earlier batches again.
The time for that was estimated from one batch made twice, so a job that keeps its last shard in memory said nothing, and an edit to
its code was not held to 10 s. A resume that was to be refused anyway waited too, and under Slurm each allocation began anew.

**Cause.** The first command reads the raw files, and the second the cache. And the estimate was never compared with the clock.

**Fix.** If building the job has made a file, the command builds it again in a new process, and commits also record the files that this
one reads. The work is timed as it goes. After 10 s it is dropped if it is optional. Otherwise other refusals come first, and it reports
every ten minutes, or is refused if it is longer than the allocation (Slurm says that since 23.02).

**Test.** `test_a_cache_that_the_first_command_made_…` in `test_other_data.py`, and the three tests with `slow_job` in `test_hashing.py`.

**Cost.** One more build for a command whose job has made a file (not measured), and one more item in `Commit.data`. Any other change to a
watched file, such as an edited configuration, still has all batches made again unless `--allow-change data` is given.
