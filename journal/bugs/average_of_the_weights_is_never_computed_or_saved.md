# An average of the weights was never computed or saved

**Found by** an independent test.

**How it showed.** A step kept an average in a dict, as the manual shows it. `train` exited with 0, and no commit had it. An evaluation that was added later scored the untrained weights.

**Cause.** The program dropped every `kept/` and `grads/` leaf that no loss, metric or evaluation depended on.

**Fix.** Of the unread leaves, those are peeled off whose next value needs none of the others. What is left builds on itself, directly or through another leaf, or is computed from such a leaf, and is kept.
So is a copy of another leaf, since an averaged model copies its buffers.
Keeping every changed leaf would save a step's last activations. A warning names the variables that a step writes and that are still left out.

**Test.** `tests/torch/test_unread_state.py`. `test_a_note_that_nothing_reads_adds_nothing_to_the_state` was replaced, since a note that outlasts a skipped step is now saved.

**Cost.** Such leaves take memory and time. A run of 0.3.0 that has one, even an unread counter, resumes with `--allow-change state`, and the leaf then starts again.
