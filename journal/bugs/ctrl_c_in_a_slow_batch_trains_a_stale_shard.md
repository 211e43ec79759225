# Ctrl-C in a slow batch of an open run trained a stale shard

**Found by** an independent test of the latest fixes against older builds. It is a regression of [making batches on the caller's thread](open_run_makes_its_batches_on_another_thread.md).

**How it showed.** Ctrl-C came while `batch(10)` took 4 s to load a shard. The loop went on, as in a notebook, trained ten steps on the previous shard, and exited with 0.

**Cause.** The batch was interrupted 2 s after Ctrl-C, between noting the shard's number and loading it. The next `run.step()` called it again.

**Fix.** The first Ctrl-C waits for the batch however long it takes, and the step is taken, as in 1bebcaf0. A second one, or SIGTERM, interrupts it. That is kept as an error of the function, which the next step or run that would train on it raises once. `run.commit()` and `run.call` do not raise such errors, since they train on nothing.

**Tests.** `test_an_interrupted_step_is_still_taken_and_an_exception_commits` and `test_a_stuck_batch_of_a_loop_can_be_ended_and_is_not_trained_from_in_silence`.

**Cost.** A stuck batch needs a second Ctrl-C. In 1bebcaf0 the first raised at once, and the next method waited.
