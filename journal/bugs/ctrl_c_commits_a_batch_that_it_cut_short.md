# A stop signal cut a batch short, and the run trained on it

**Found by** an independent attack on the fixes.

**How it showed.** `batch` read a program's output. Ctrl-C or a drain killed that program, and a step on half a batch was committed. See also `drain_trains_on_a_batch_that_its_signal_cut_short`.

**Cause.** The signal reaches the whole process group. The loader outlived it, and the job's processes did not.

**Fix.** The loader and the auditor now die of the signal too, and new ones make whatever the stop still needs.
That missed a job with a handler of its own, or inside `os.system` (`ctrl_c_commits_a_batch_cut_short_in_os_system`). So an agent that has had the signal also takes no batch from an older loader. A signal to the job's program alone is still for the job to notice.

**Test.** `test_a_batch_that_a_stop_signal_has_cut_short_is_made_again` in tests/runtime/test_leaving.py.

**Cost.** A stop that needs more batches first builds the job again.
