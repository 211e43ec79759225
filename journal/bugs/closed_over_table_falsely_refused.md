# A step that closes over a table was refused although it fits

**How it showed.** `closed_over_table_falsely_refused`: with a 32 MB table, a cap of 44 MB was refused as needing 56.6, and `--microbatches 16` fitted in 42.

**Cause.** The search scaled its budget by cap over peak, although most of the peak was the table, which no plan shrinks. And the planner took a slice of a
constant to be free, so each of the smallest plans copied half of the table.

**Fix.** The budget is corrected without the constants. A constant of 256 KiB or more is a replicated node of the planning problem, so a slice of it is a reshard
like any other, with its time and its memory. The refusal now quotes 40.9 MB.

**Test.** `test_a_step_that_closes_over_a_table_fits_without_a_flag_…` in `tests/compiler/test_search.py`.

**Cost.** A step with such a constant may get another plan. The format of plans is the same, since these nodes have no choice and are not stored.

**What failed.** Correcting the budget alone made the step fit, but the refusal of a smaller cap still quoted 49.3 MB.
