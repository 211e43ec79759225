# A restored run deletes a commit that it was not told of

**Found by** the review of what [one verdict on the log](../latest-log.md) had left open.

**How it showed.** c took over from b, and committed step 8. Then a was lost with etcd, and the log was restored from b alone, with step 4. When c rejoined, it took the restored log for a rollback, and deleted step 8 with no word. So did the machines of an old etcd that had gone on.

**Cause.** A restoration counted as a rollback even if no user had named a step.

**Fix.** The log records the entries that a restoration has skipped, until a step is named. An agent, `train` and every verdict hold a disk against those (`replication/passed_over.py`). A restoration with `--step` now always takes the long jump, so that it stands against an earlier one.
The older step is still restored, [which no rule can prevent](../latest-log.md#what-is-left).

**Test.** `test_a_machine_that_restore_was_not_told_of_keeps_its_later_commit` in tests/runtime/test_survival.py, and the lapses in tests/simulation/test_log_copies.py.

**Cost.** One more field in format 5. After a restoration, an agent reads its copy's last commit each time it connects.
