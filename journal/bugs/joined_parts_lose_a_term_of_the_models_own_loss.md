# Joined parts had another loss

**Found by** an independent test.

**How it showed.** With accumulation, a z-loss, a hook's term or AdaLoRA's penalty counted once a step and not once a part, and DPO weighed a stream's short part otherwise. TRL's logged means differed too. Also `joined_parts_lose_what_a_forward_hook_adds.py`, `parts_are_joined_although_a_hook_changes_the_loss.py`, `accumulation_shrinks_adaloras_penalty.py` and the three scripts on DPO's streams.

**Cause.** The parts were joined into one batch if the names of some classes suggested that the loss was a sum over rows.

**Fix.** Each part is recorded.

**Test.** `test_a_drawn_trainer_trains_as_it_does_itself`, `test_the_short_last_part_of_a_stream` and `test_a_mean_over_tokens`.

**Cost.** [High](../trainers-loop.md#what-recording-each-part-costs), above all for ragged rows.
