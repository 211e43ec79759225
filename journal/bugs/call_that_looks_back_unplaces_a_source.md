# A call that looks back kept a source from its place

**Found by** an independent test of the latest fixes against older builds. It is a regression of [the fix for fixed calls](fixed_call_keeps_a_source_from_its_place.md).

**How it showed.** With `source(n)` beside `source(n // 4)`, in a Schedule of sizes 4, 8 and 2, batches began at examples 16, 40 to 64, and then 18, 20, 22. A run of 5a508dc6 was
refused a plain resume. That build was wrong too: it gave the place to the lowest call, so `source(n)` went from 16 to 52.

**Cause.** A probe took the slow call for a fixed one if another batch happened to make it too. So the lowest call that counted was now `n` and now `n // 4`, and the source passed for one that goes back.

**Fix.** If the highest call of a batch is its own number, only that call counts, with those just below it that other batches make too. The others *look back*: like fixed calls they have no say in the place, and are not moved until they
reach the stage's first call. A stage that an older build has begun keeps its offset, from the call at which that build applied it.

**Options that lost.** Taking only a truly constant call for fixed restores 5a508dc6, which skips three quarters of the batches before the stage. Letting the highest call lead, whatever its number, would
change `source(n)` beside `source(n + 500)` or beside a random call. That was not built.

**Still open.** If no call is the batch's own number, as with `source(2 * n)`, `source(2 * n + 1)` and `source(n // 4)`, examples can still repeat or be skipped.
`test_a_call_that_looks_back_beside_calls_of_other_numbers_repeats_no_examples` shows it.

**Tests.** `test_a_source_goes_on_from_its_place_beside_a_call_that_looks_back`, `test_a_fork_goes_on_from_its_place_beside_a_call_that_looks_back`, `test_a_stage_whose_lowest_call_an_older_build_has_placed_stays_there`.

**Cost.** No more batches are probed. Such a source is not refused if its own calls later jump back. Of 21 ways to call and four schedules, the runs of 5a508dc6 and 029b973c went on with the same batches,
except in the open case, in some stages that begin at batch 1, and in four cases that 029b973c had misplaced. Those need `--allow-change data`.
