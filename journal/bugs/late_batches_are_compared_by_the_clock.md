# A refusal depended on the machine's load

**How it showed.** An independent reading found that `test_a_setting_that_shows_only_in_a_late_batch_is_refused` could fail on a busy machine.

**Cause.** A job's late batches were compared for one second by the clock, so a starved process compared fewer and accepted a job that an idle one refused.

**Fix.** The time spent waiting for a core no longer counts.

**Test.** `test_the_unstarved_clock` in tests/system/test_processes.py.

**Cost.** The check takes longer on a busy machine.
