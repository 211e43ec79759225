# A decay over one pass was refused a new batch size

**Found by** an independent test of the latest fixes against older builds. It is a regression of [the fix for mixed rows](rows_from_a_file_are_parted_from_a_moved_source.md).

**How it showed.** Exit code 2 for `table[source(n)] * scales[n]`, with a scale for each step of one pass.

**Cause.** Such a batch runs out with the pass, as one with stored weights does.

**Tried and undone.** A leaf was admitted if its rows had one factor, which moved the same way in each of the first eight batches. Another independent test found that weights such as `0.995 ** age` pass for that,
so a new batch size trained every example under another's weight. So did sorted classes that fill one batch each.

**Open.** The refusal stays, and so does the fix that caused it, since the older bug was a wrong answer.

**Tests.** `test_a_decay_over_one_pass_goes_on_beside_a_table` is expected to fail. `test_sorted_weights_of_examples_are_no_decay` has the cases that the attempt got wrong.
