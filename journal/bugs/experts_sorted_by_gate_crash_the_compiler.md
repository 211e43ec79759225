# Rows that were sorted by gate too ended planning

**Found by** an independent test of the rewrites.

**How it showed.** InvalidGraph, "it has no origin", for a sort by expert and gate with sizes that are not proved to be counts.

**Cause.** The sort that finds each row's place compares floats there, and was written without an origin.

**Fix.** It takes its origin from the sort that it stands for. [Any other such fault](jacrev_through_attention_crashes_the_compiler.md) now leaves the rewrite out.

**Test.** `tests/fuzz/exactness/test_exactness.py`: "sorted by gate too".

**Cost.** None.
