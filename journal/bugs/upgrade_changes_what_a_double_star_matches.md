# The changelog did not say that `**` had changed its meaning

**Found by** an independent test of the upgrade from 66007733.

**How it showed.** `corpus/**/*.npy` now matched `corpus/valid.npy` too. The resume was refused, and its advice would have trained on that file.

**Cause.** At 66007733 `**` stood for exactly one folder.

**Fix.** The changelog has the upgrade step. The present meaning is that of every other tool, and 1bebcaf0 documents it.

**Test.** `test_a_recursive_pattern_finds_every_depth_and_passes_over_empty_files` pins the meaning. No behaviour changed, so no test fails without the fix.

**Cost.** None.
