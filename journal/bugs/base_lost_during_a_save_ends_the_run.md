# A base that was lost during a save ended the run

**Found by** an independent test of saved state.

**How it showed.** The run aborted, dropped the good state in its workers' memory, and could read none of its commits.

**Cause.** The coordinator answered any missing file with an abort.

**Fix.** A missing file now fails only its save, and another is asked for at once. The generation ends only if that one fails too. The same holds for a base that
gives read errors ten times. Another try at the last step writes the lost pieces afresh.

The first version discarded the failed save's files even if an earlier attempt at its commit had gone unanswered, and might have landed. That was found while listing
[what is deleted](../what-is-deleted.md). Such a save still ends the generation.

**Test.** `test_a_base_that_is_lost_during_a_save_costs_only_that_save` and `test_a_save_whose_commit_may_have_landed_is_never_discarded`, in `tests/commits/test_losses.py`.
`test_another_try_at_a_save_writes_the_same_bytes` demanded that a second try refer to a deleted base, which no commit could then use. It now demands that where the base has other copies.

**Cost.** None.
