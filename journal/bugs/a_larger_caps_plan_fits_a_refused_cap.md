# A cap is refused that the plan for a much larger cap would fit

**How it showed.** `test_no_cap_is_refused_that_the_plan_for_a_much_…` shows it with a mocked builder. Planning the model of the fuzzer's seed 309042 under every round cap gave a real case on JAX 0.10.2:
40,000 bytes were refused, with a suggestion of 43,600, and the plan for 60,000 needed 34,730.
A later campaign of 550 models found one more, which is open: seed 1200207, with disturbed bits, is refused 45,172 bytes, and fits in 43,868 with `microbatches=1`. The suggested cap of 47,600 fits.
The next found seed 1300208, also disturbed. It is refused 60,306 bytes, and fits in 59,188 with `microbatches=8`.

**Cause.** That case was not luck. The smallest plans leave out any tiling whose estimated saving was under 64 bytes for each added operation. Here the loops were estimated to save 3 kB, and saved 25.
In general, only a build shows what a plan needs, and a refusal builds a limited number.

**Fix.** For the real case, [those loops are now built last](small_loops_were_never_built.md), and it fits in 33,468 bytes. In general, none yet.

**Test.** The mocked test, which is expected to fail. The real case is `test_a_cap_is_not_refused_if_loops_save_…`, which passes.
Seeds 1200207 and 1300208 are in `STILL_FALSELY_REFUSED` in `tests/fuzz/models/test_models.py`. They take minutes, so they run only with `pytest --runxfail`.

**Cost.** None.

**What failed.** Deleting that filter, `_saves_more_than_its_code`, cures the real case: it fits 40,000 bytes, and its refusal suggests 33,500. We undid it, because the suggestion in
`test_a_step_that_closes_over_a_table_…` rose to 41.9 MB, above what 16 microbatches need. Probably the extra variants use up `MOST_PLANS`.

We also tried a last resort that would make the promise true by construction: the whole search for every round cap, from twice the uncapped peak downwards. For that seed, a program of
200 instructions, it took 19 searches and 17 builds in place of 6, and over four times as long. Seed 315001 is at the limit for a runaway without it. It was not even enough, since the exact cap steers
the search once a plan fits, so there are plans that no round cap gets.

No rule can do it at a fixed effort and keep the plans as fast. The estimate is no bound in either direction: that seed's plans needed from 1.9 to 3.8 times theirs. So any plan that some cap gets, and
that a refusal has not built, might have fitted. A refusal must therefore build every plan that any cap can get, and with at most K builds, all caps together can have only K plans. K is about a dozen
for a small step and less for a large one, and a larger cap would then often buy no speed. Refusing every cap below the smallest plans, or reporting no peak below them, would only hide the plan that fits.
