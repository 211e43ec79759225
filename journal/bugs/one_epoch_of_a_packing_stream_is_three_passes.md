# An inexact `len` repeated a trainer's data, or ended its run

**Found by** an independent test.

**How it showed.** One epoch of a stream that packs took three passes. A sampler's short epoch gave the collator no examples. Also `a_trainers_stream_with_a_len_runs_past_its_epochs.py` and `short_epoch_of_a_trainers_sampler_ends_the_run.py`.

**Cause.** Each epoch was taken to have as many steps as `len` says.

**Fix.** The trainer's own loop [runs in a fork](../trainers-loop.md). A step beyond its end is refused.

**Test.** `test_a_drawn_trainer_trains_as_it_does_itself`, and `test_the_data_ends_where_the_trainers_loop_does`.

**Cost.** Such a run commits its last step, but ends with an error unless it was given that number of steps.
