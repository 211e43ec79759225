# A Pallas kernel wrote to its input twice

**How it showed.** In `pallas_input_written_twice.py`, a sum was 14 on 4 devices and 8 on one.

**Cause.** Every device runs the steps that zero or copy an accumulator, on a block of its own. A write to the input was not
skipped in those steps.

**Fix.** `accumulation_along` finds no sum in a kernel that writes to any input, so that axis stays whole.

**Test.** `test_a_sum_that_also_writes_to_its_input_is_not_split` in `tests/rules/test_kernels.py`.

**Cost.** Such a kernel is split only along its other axes.
