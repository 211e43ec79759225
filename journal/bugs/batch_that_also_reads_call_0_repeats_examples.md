# A batch that also read call 0 repeated examples

**Found by** an independent test of the fixes to the feed.

**How it showed.** A new batch size went back in the data.

**Cause.** The calls were judged by the lowest of each batch.

**Fix.** Calls that rise from the recorded one beside a fixed one are moved from there on.

**Test.** `test_a_source_goes_on_beside_a_fixed_call`.

**Cost.** None on the step's path.
