# A lost generation made the intact commits before it unusable

**How it showed.** `lost_log_tail_blocks_going_back`: `status`, `export --step` and `--from-step` refused.

**Cause.** `open_log` compared the shards' generation with the log's before it had looked past the missing entries.

**Fix.** A command that names a step looks past them first. Each generation that the shards show and the log lacks counts as a
missing entry, so this works without the notes too.

**Test.** `test_the_commits_before_a_lost_generation_can_be_used`.

**Cost.** None.
