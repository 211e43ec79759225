# A trainer's later epochs had other data

**Found by** an independent test.

**How it showed.** A dataset was never told its epoch, a stream kept its first order, and a seeded sampler had another second epoch. A stream's `state.epoch` ignored its passes. Also `a_trainers_dataset_is_never_told_its_epoch.py`, `trainers_stream_keeps_its_order_of_files_in_each_epoch.py`, `a_trainers_stream_keeps_its_first_order_in_later_epochs.py` and `a_trainers_seeded_sampler_has_another_second_epoch.py`.

**Cause.** The epochs were worked out by hand, from a loader that had been taken apart.

**Fix.** The trainer's own loop [runs in a fork](../trainers-loop.md).

**Test.** `test_a_drawn_trainer_trains_as_it_does_itself`, and `test_the_epoch_of_a_stream_counts_its_passes`.

**Cost.** Each machine makes whole batches. Runs of 0.3.0 need flags to resume.
