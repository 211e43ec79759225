# Padding changed the bits of real elements

**How it showed.** In `padding_changes_bits_after_resume.py`, a resumed run ended with another digest.

**Cause.** `betainc` iterates until a whole block has converged, and LAPACK's `ormqr` skips columns of zeros, so padding
decided how real elements were rounded. The state's padding evolved from step to step, but a restore zeroed it.

**Fix.** The iterative functions and all linear algebra zero their operands' padding. In case some other rule, such as a
user's, has the same fault, every result leaves with zeros in its padding. Only the end of each block is rewritten, and not
the whole of it, so a table is still updated in place.

**What failed.** At first the end of every uneven result was rewritten. XLA then copied a frozen table, and part of a
bfloat16 one. Now an argument that is passed through is left alone, and after elementwise code the whole block is masked,
which fuses. A scatter or a loop of zeros took more memory still.

**Test.** `tests/rules/test_padding.py` demands equal bits with padding of 0, 0.4 and 300, for those functions and for one of
JAX's harnesses from each group. It also looks at the padding of results.

**Cost.** Not measured. An unevenly split result has fewer rows rewritten than it has shards. Evenly split ones are
untouched.
