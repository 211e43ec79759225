# A mixture's stage with a longer length repeated tokens

**Found by** an independent test of the places in the data.

**How it showed.** Each corpus started over.

**Cause.** A schedule followed only the very same order, unlike a fork.

**Fix.** Both take a place over in the same way. See [what is the same corpus](../places.md#what-is-the-same-corpus).

**Test.** `test_a_function_goes_on_in_its_tokens_at_another_length`.

**Cost.** None on the step's path.
