# A replay beside a source made it skip examples

**Found by** an independent test of the latest fixes against older builds. It is a gap in [the fix for calls that look back](call_that_looks_back_unplaces_a_source.md).

**How it showed.** `batch(n)` called `source(n)` and a random earlier `source(k)`. In the first batch of a larger size, `k` happened to be `n - 1`, and `source(n)` skipped examples 20 to 27.

**Cause.** Calls just below a batch's own number were taken for part of it, each batch by itself. So the replay got the place.

**Fix.** They are part of it only if up to five other batches have them too.

**Failed attempts.** The first version took batch 0 for evidence against a steady `source(max(n - 1, 0))`, and so moved it differently in some stages. Calls that reach back to 0 now show nothing.

**Not changed.** If every batch calls `source(n - 1)` too, the lowest call gets the place, as in every release. That skips nothing for the pair, though `source(n)` alone misses one batch. Nothing shows which was meant, so `test_a_source_skips_nothing_beside_a_steady_call_of_its_last_batch` is expected to fail.

**Tests.** `test_a_replayed_batch_that_happens_to_be_the_last_makes_a_source_skip_nothing` and `test_a_steady_pair_of_calls_goes_on_from_its_lower_one`.

**Cost.** Four more batches in a probe, only where two batches have shown such calls.
