# A step was refused because its loops seemed not to pay

**How it showed.** An independent review planned 100 sines of an outer product of 32 elements under a cap of 4.3 kB. It had fitted in 2.3 kB, and since
[the second attempt on runaways](planning_runs_away.md) it was refused. So were two like it. The fuzzer's seed 309042 was [refused at 40 kB](a_larger_caps_plan_fits_a_refused_cap.md), and fits in 34.

**Cause.** The proposer and the smallest plans both leave out a loop that is estimated to save under 64 bytes for each operation. That is usually right, but XLA may fuse the operations,
and the estimate may miss copies of the array. Only a build can tell.

**Fix.** After the other last resorts, the smallest variant is tiled without those limits and built once, if there is effort to spare. The cap does not affect that plan, so a
suggested cap still fits. A step that fitted before gets the same plan, unless it needed its layers unrolled.

**Test.** `test_a_step_is_not_refused_if_it_fits_with_a_loop_…` in `tests/compiler/test_search.py`, and `test_a_cap_is_not_refused_if_loops_save_…` in `tests/fuzz/models/test_models.py`.

**Cost.** A refusal of a small step makes one more proposal. If its loops save only kilobytes, it also makes one more build, and searches again if that lowers the suggestion; not measured.
Seed 315001 has no effort to spare by then, and builds nothing more. For the same reason, a long program can still be refused for want of such a loop.
