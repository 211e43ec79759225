# `--keep-every` on a resume deleted the multiples that existed

**Found by** an independent test of the operator's tools.

**How it showed.** A run with `--keep 0` was thinned by `--keep 2 --keep-every 10`, and lost steps 10, 20 and 30.

**Cause.** Only the commit that was being written could become a milestone.

**Fix.** Each commit first protects the kept multiples that are no milestones, as the last commit before a NaN is protected. The chain of milestones cannot take them, since it runs through entries that are already written.

**Test.** `test_keep_every_also_keeps_the_multiples_that_were_committed_before_it_was_given` in `tests/commits/test_later_commands.py`.

**Cost.** The first such commit reads the entry of every commit that it retires. Each later entry has about 20 more bytes for each such multiple.
