# A slow observer ended a run at its step deadline

**Found by** reading the code.

**How it showed.** With a job object, `step_deadline_s=5` and an observer that took 20 s once, the run failed three times and ended. 1bebcaf0 finished.

**Cause.** Since `batch` and the observers take turns, the agent took the wait for a stuck batch.

**Fix.** The caller tells the loader while an observer holds up its batch, and the loader's heartbeat passes that on. The agent then counts the deadline and the stall limit afresh, if its workers are waiting for a batch. A batch that is itself stuck still ends the run.

**Test.** `test_the_time_that_a_batch_waits_for_an_observer_counts_for_no_deadline`.

**Cost.** One task of asyncio for each batch of a job object. An observer that never returns now holds the run until Ctrl-C, as it would hold a loop.
