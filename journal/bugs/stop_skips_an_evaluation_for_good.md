# A stop skipped an evaluation for good, and a drain dropped steps

**Found by** an independent test of the core.

**How it showed.** While an evaluation's batch was stuck, a stop committed the step unevaluated, and no resume made that up. An agent that was drained left with 59 steps uncommitted.

**Cause.** By then the step had overwritten the state. So the run could commit it without its evaluation, or commit nothing.

**Fix.** Before a step that is evaluated on data sets, each worker keeps the state in its snapshot, as it does for a repeated step. When the evaluation is given up, the workers go back to that, and the leader
takes back its grant and commits the step before. The step was never reported, so both promises hold. Noting the owed evaluation in the commit would have changed the stored format.

**Test.** `test_whoever_leaves_in_a_stuck_evaluation_commits_the_step_before` in tests/runtime/test_leaving.py. `test_a_stop_gives_up_an_evaluation_whose_batch_is_stuck` demanded the unevaluated commit.
It now demands the step before, and both evaluations after a resume.

**Cost.** One copy of the state for each evaluation, in memory that the bound already counts. If an earlier save is still being written, the step waits for it.
