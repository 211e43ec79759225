# A dataset that was corrected here and there started over

**Found by** a review of the known limits.

**How it showed.** With every third example corrected, a resume began the dataset again.

**Cause.** It was known only by its first example, or by eight in a row.

**Fix.** Each of eight examples from its middle is now a hint, if they differ and have four values or more. The dataset then stays at its place, or the command asks which is meant.

**What no rule can fix.** Take a run on an array `a`, and a resume on an array `b` with no example in common. One user has computed `b` from `a`, and wants to go on. Another has a new corpus, which must begin at its start.
The commit, the job and the flags are the same in both cases, byte for byte, so any rule fails one of them. Refusing both would refuse every new corpus. The command says that the data begins at its start, and `source(n + shift)` goes on from elsewhere.
A commit has no room for a hash of every example, so the same holds if all the sampled ones were edited.

**Test.** `test_a_dataset_with_every_third_example_corrected_is_not_begun_again`.

**Cost.** 72 more bytes in a commit for each such dataset.
