# A proposal that did not apply ended planning

**How it showed.** In `unrolled_llama_ends_planning.py`, a decoder with 32 checkpointed layers exited with 2.

**Cause.** Hoisting merged the rerolled layers' sines, but not those of a layer outside the loop. `Reroll` would not stack
what was left, and its proposer did not expect a refusal. Other proposers lost their later alternatives after one.

**Fix.** `Reroll` stacks such a series. Proposers go through `Variant.attempt`, which skips a rewrite that does not apply. An
error in the search behind a refusal's advice now drops only that advice.

**Test.** The last two tests of `tests/passes/test_rerolling.py`, and
`test_advice_that_cannot_be_worked_out_does_not_replace_the_refusal` in `tests/compiler/test_driver.py`.

**Cost.** The stack holds a copy of the small table for each layer.
