# An evaluation weighs packed batches by their offsets

**Found by** an independent test of clients.

**How it showed.** Eleven packed sequences in batches of 5, 5 and 1 gave another mean when their offsets were named `cu_seqlens` than when they were named `starts`.

**Cause.** The first array whose rows differed in the last batch gave the weights, and a dict's arrays are sorted by name. Offsets have one entry more than there are sequences, so the batches weighed 6, 6 and 2.

**Fix.** Every array whose rows differ must give the same proportion, where a vector may have one entry more. If they do not, as with the nodes and labels of graphs, only the user knows what a metric is the mean of.
A command that would evaluate a plain metric is then refused at its start, and the message names `meshcut.Mean`.
The first attempt refused when the job was traced. An independent test of the fix found that this stopped runs which never evaluate.

**What no rule can tell.** Time-first tokens of 6 × 5 and 6 × 1 beside 6 positions have the shapes of six padded sequences beside their six labels, which must weigh the same.
Refusing both would refuse what the manual has promised since 1bebcaf0. Nor do offsets differ from labels if no other array is shorter. Both stay open, with `test_examples_that_come_second_are_counted_beside_an_array_that_keeps_its_shape`.

**Tests.** `test_a_last_batch_weighs_as_its_examples_and_not_as_its_padding` and `test_a_plain_metric_is_refused_if_the_arrays_disagree_on_the_last_batchs_share` in `tests/inspecting/test_evaluation.py`.

**Cost.** A job whose arrays disagree must mark its metrics.
