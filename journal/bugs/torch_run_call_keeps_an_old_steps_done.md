# A called PyTorch function kept an old `steps_done`

**Found by** an independent test of the clients.

**How it showed.** It gave 1, 2, 2, 2, 2.

**Cause.** Snapshots skipped Meshcut's own objects.

**Fix.** They read a run's `steps_done`.

**Test.** `test_a_called_function_sees_the_runs_count_of_steps`.

**Cost.** None for a step.
