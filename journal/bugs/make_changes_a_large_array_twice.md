# `make` scaled a large array twice

**Found by** a second independent test of the PyTorch fixes.

**How it showed.** `X /= 3` in `make` trained on X / 9.

**Cause.** [An earlier fix](second_call_of_make_skips_the_new_tokens_init.md) had narrowed the test for what cannot be put back to iterators.

**Fix.** It covers every object that is altered in place again, and refuses the job.

**Test.** `make_scales_a_large_array_and_has_to_run_again`.

**Cost.** None for a step.
