# A stop during the replay of a NaN drops reported steps

**Found by** an independent check of the promises under faults.

**How it showed.** Step 40 had been reported, and Ctrl-C committed step 14.

**Cause.** The stop takes effect wherever the replay has got to.

**Fix.** None was tried yet. It should stop no earlier than the last reported step.

**Test.** `test_a_stop_during_the_replay_of_a_nan_commits_the_reported_steps` is expected to fail.

**Cost.** None.
