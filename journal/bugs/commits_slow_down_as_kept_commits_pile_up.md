# Commits slowed down as kept commits piled up

**Found by** a long run with `--keep 0`.

**How it showed.** After 1,000 commits, one took several times the processor time of the first, so a run's time grew with the square of its length.

**Cause.** Each commit listed the folder of shards up to five times, and each agent looked at every file that it kept. With a large `--keep N`, the leader also read N entries of the log.

**Fix.** A large folder is listed once in as many commits as pay for it, and the commits say what lies in between. The writer of the log remembers its recent commits. An agent looks at the files of the 8 newest commits and their bases, and of 40 more in turn.
If one has changed, it looks at all, so an emptied disk is still mended before the next commit. A single old file that vanishes from among more than 40 kept commits is now found within one round, and no longer at the very next commit.
Watching every folder with inotify would keep that, but a user has only some thousands of watches.

**Test.** `test_a_commit_costs_no_more_for_the_commits_that_are_kept` and `test_a_save_looks_at_a_bounded_number_of_files`. The script's ratio is now 1.0.

**Cost.** Garbage that a reader had pinned waits for the next listing, which is one commit in 32 of those that are kept.
