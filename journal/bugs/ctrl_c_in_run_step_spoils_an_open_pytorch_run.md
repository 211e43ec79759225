# Ctrl-C spoilt an open PyTorch run

**Found by** an independent test.

**How it showed.** After one interrupt in `run.step`, every later step was refused, and the job was blamed.

**Cause.** The interrupt came while the check had the user's variables half swapped.

**Fix.** Ctrl-C waits wherever the recorded variables are shown, which covers calls, `batch` and the scheduler too. A second one is delivered at once, since the user's code may be stuck.

**Test.** `test_ctrl_c_waits_for_the_end_of_a_check`.

**Cost.** The first Ctrl-C waits for the present check, batch or recording.
