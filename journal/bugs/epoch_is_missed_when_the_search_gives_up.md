# An epoch's end was missed when the search gave up

**Found by** a review of the known limits.

**How it showed.** A fork of `source(n % 200)` at another batch size trained on held-out rows, if far batches were slow, waited for their data or lacked their files.

**Cause.** Giving up the search counted as having found no end.

**Fix.** It is now a refusal, which names the `--steps` that the search has covered. Batches that are only slow, as when each loads a shard, no longer end the search: they must grow slower with each of three looks.

**Test.** `test_a_command_gives_up_a_far_batch_that_waits_for_its_data`, `test_an_epoch_is_not_missed_behind_files_that_are_yet_to_come`, `test_a_batch_that_takes_ever_longer_is_not_made_far_ahead`, `test_an_epoch_is_found_although_each_far_batch_loads_a_shard`.

**Cost.** Such a job needs a smaller `--steps` or a schedule, even if it has no epochs.
