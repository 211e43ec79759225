# The plan for a suggested cap fitted the cap that had been refused

**How it showed.** Seeds 309042, 311014 and 312029 of the model fuzzer. For the first, 48,354 bytes were refused, and the plan for the suggested 57,700 needed 33,304.

**Cause.** Once a plan fits, the cap steers the search for a faster one, and XLA may give that a smaller peak. No refusal had tried those plans. `meshcut.jit` also ran
a second search, with the state's shardings fixed, which no refusal reached.

**Fix.** Before a refusal, the search does just what it would do for the cap that it is about to suggest, and repeats that while the suggestion falls, at most three times.
Choosing the shardings of state on the host is now part of the search, and comes before the last resorts, so there is no second search. The attempts for nearby caps
no longer depend on the cap either. A suggestion of "1,000 MB", which `--memory` did not accept, has lost its comma.

**Test.** `test_no_cap_is_refused_that_the_plan_for_the_suggested_cap_would_fit` in `tests/compiler/test_search.py`, and the three seeds in `tests/fuzz/models/test_models.py`.

**Cost.** A refusal takes one more search, unless the arguments alone are over the cap. Not measured on a quiet machine.

**What failed.** We found no rule that covers *every* other cap and flag. XLA's buffers for a small program differ between like plans by a factor of two, so a refusal would have to
build the plans of every round cap and flag, which is the [runaway](planning_runs_away.md) again. Offering only such a fixed list would make ordinary plans slower.
