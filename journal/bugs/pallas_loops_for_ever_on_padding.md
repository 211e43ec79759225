# A Pallas kernel's loop never ended on padding

**How it showed.** In `pallas_loops_for_ever_on_padding.py`, 8 rows on 2 devices finished and 7 did not.

**Cause.** The last device ran the kernel on its padding, and zeros are not a safe input for every loop.

**Fix.** A kernel with a `while` is split only evenly wherever a device could run it on padding. A loop that counts up to a
fixed bound always ends, so `fori_loop`, as in flash attention, is exempt.

**Test.** `test_a_loop_runs_on_padding_only_if_it_is_sure_to_end` in `tests/rules/test_kernels.py`.

**Cost.** Such a kernel has fewer splits on a mesh that does not divide its grid.
