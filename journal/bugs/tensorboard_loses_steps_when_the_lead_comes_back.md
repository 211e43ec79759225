# TensorBoard lost steps when the lead came back

**Found by** an independent test of clients.

**How it showed.** It showed 280 of 500 steps.

**Cause.** The first leader went on in its old file, which the standby's newer one overrides.

**Fix.** Each turn as the leader opens a file.

**Test.** `test_each_turn_as_the_leader_has_a_file_of_its_own`.

**Cost.** None.
