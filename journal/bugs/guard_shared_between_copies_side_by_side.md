# A guard of one copy was applied to another that the user wrote beside it

**How it showed.** A campaign of the model fuzzer at 43978e2 gave NaN gradients in 5 of 189 models (seeds 1010044, 1010055, 1010060, 1010085 and 1010163), all in the test mode that
disturbs last bits. Each had a guarded root or logarithm of rounding noise, in unrolled layers that a `custom_vjp` computes again. Calling such a layer twice does the same.

**Cause.** `decide_once` gives two equal computations one decision, wherever they are. But the search for meetings took only values in different loops or checkpoints for copies.
So the first mask guarded the second value, and nothing noticed. The earlier fix for [guards](guarded_sqrt_gives_nan_under_cap.md) had been tested only with scans and Meshcut's own recomputation.

**Fix.** Equal values are copies wherever they are. The one exception, a table that depends on no argument and leads to no decision, was [narrowed later](forward_pass_computes_a_value_twice.md).

**Test.** `test_a_guard_reads_the_same_copy_when_the_user_wrote_both_outside_any_loop` and `test_a_guard_reads_the_same_copy_of_a_table_that_each_layer_computes` in `tests/passes/test_meetings.py`.
The five seeds are clean.

**Cost.** A guarded value is saved although a `custom_vjp` asked to compute it again, so such a step may need a larger cap. Speed was not measured.

**What failed.** With no exception at all, the decoder's rotary tables are merged. That is right too, but the search then lands on other plans by chance:
121 GB for the scanned decoder and 133 GB for the unrolled one, which a test forbids.
