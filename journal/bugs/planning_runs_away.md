# Planning small models took many minutes

**How it showed.** Seeds 310023, 315001 and 315019 of the model fuzzer passed its 200 core-seconds. So did a layer of 1,100 transposes with `--stages`.

**Cause.** There were three.

- Only the smallest plans had a limit. A refusal also ran a search for each nearby cap and count of microbatches, and then all of that again for each of two annotations that it might advise dropping.
- Seed 315019 has 14,010 operations, and one call of XLA takes minutes for them. Rerolling leaves 774, but was declined because its copies were held against the arithmetic alone. They are 2.5% of the step.
- Erasing a dead chain of operations walked the whole module once for each link.

**Fix.** The nearby searches stop at `SPARE_EFFORT`, a count of instructions and of operations solved. Advice is checked with at most four builds, or with one if much has been built, and only
then is a second annotation left out. A function that would keep over 8,000 operations is rerolled if that costs up to 10% of its time. Its size is counted before its slices are merged: on JAX 0.12.2 seed 315019
has 7,588 operations after that, and its copies take 5.5%. The plan that a suggested cap leads to is not sped up again for the next suggestion. Dead operations are erased in one backward pass.

**Test.** The three seeds in `tests/fuzz/models/test_models.py`, `test_a_large_function_is_rerolled_…` and `test_a_function_still_counts_…` in `tests/passes/test_rerolling.py`,
`test_the_plan_for_a_suggested_cap_is_not_sped_up_…` in `tests/compiler/test_search.py`, and `test_a_long_chain_of_operations_is_planned_soon` in `tests/compiler/test_long_chains.py`.

**Cost.** A large unrolled step with little arithmetic may be up to 10% slower. A cap that only the suggested cap's plan fits gets that plan, with no further search. A large step's refusal advises dropping at most one annotation, and tries fewer nearby caps.
The count bounds the number of builds, but not the time that XLA takes for one: a huge program that cannot be rerolled, or is run `--as-written`, still compiles slowly.

**What failed.** On JAX 0.12.2, on a very busy machine, seed 315001 still passed the watchdog's 200 core-seconds before its refusal. Its test is expected to fail there, and passes on 0.10.2.
On 0.10.2 most of what is left is the first attempts, the smallest plans and the suggested cap, none of which can go without bringing false refusals back.
A profile on 0.12.2 shows nothing superlinear. Two thirds of the time go to over a dozen builds, and the rest to as many rounds of planning. The case is disturbed, which makes its code four
times as long and XLA three times as slow. We tried counting that in `build_effort`, and ending the suggestions at a limit on effort. We undid both: the second suggestion does find a smaller plan
for this very seed, so a large step would lose the promise that the suggested cap's plan does not fit the cap that was refused.

**A second attempt.** A trace of seed 315001 on 0.12.2 showed no program that was built twice, but loops that could never pay: six of them had 347 operations and saved 2,340 bytes. The search
proposed, applied and solved dozens of such variants, and built two, which needed 109 kB where the plain plan needs 41. The proposer now stops at a loop that holds under 64 bytes for each of its operations
(`test_no_loop_is_proposed_…` in `tests/passes/test_tiling.py`), and works out a graph's live ranges once. On a very busy machine that took a quarter off the refusal on 0.10.2, and a third on 0.12.2.

That leaves it at about the watchdog's limit there, so the test is still expected to fail. What remains is 12 builds of different programs: two first attempts, four smallest plans, and six for the suggested caps.
Only the two for the second suggestion could go without breaking the promise under "Refusals", by quoting the first. That would save a sixth, which is too little for a steady test, and would refuse more steps that fit.

A campaign of 278 new models, on the code before this attempt, found no false refusal and one more runaway: the third case of seed 1100294, which is disturbed too. Replayed after it, on 0.10.2 and a very busy machine, that case is refused within the limit.
Its trace is like that of 315001: ten builds of different programs, each some six times as slow for the disturbance.

The next campaign found another, the second case of seed 1200009, on 0.10.2. It is disturbed, and takes a gradient through a gradient. In a minute's profile, half of the time went to
builds and half to exploring variants. We have tried no fix for it, and its test is expected to fail.

**Later campaigns.** Of 550 models from seed 1200000 on, eight ran away, counting 1200009. Two of those are not disturbed, so the test mode is not the only cause. We traced three, on 0.10.2 and a busy machine, and have tried no fix,
since a change to the search would have voided the campaign.

| Seed | Disturbed | Where the time goes |
|---|---|---|
| 1200104 | No | A gradient penalty through a `custom_vjp`, in 8 microbatches on 2x3. Three quarters of the refusal go to nine builds of 1,400 to 1,700 operations. Those that recompute are the slowest, and need more memory than those that do not. |
| 1200073 | Yes | A gradient through a gradient of six unrolled layers, on 4x2. Two thirds of the refusal go to four builds of about 2,500 operations. |
| 1200337 | No | Not XLA, but one proposal. Microbatches leave dozens of loops, and recomputing all of them turns 4,168 operations into 261,572. Checking that graph for copies takes minutes. Such a proposal [is now dropped](../large-models.md#one-allowance) before it is checked. |

The others are 1200193, 1200276, 1200310 and 1200376, and from the next campaigns 1300029, 1300110, 1300195, 1500062, 1500077 and 1600001, whose replay was stopped at about 160 core-seconds. The last two campaigns added 1700012, 1700088, 1800006, 1800023, 1800045, 1800128 and 1800140. All are in `STILL_RUNAWAY`. Each would cost CI over 200 core-seconds, so their test is expected to fail and runs only with `pytest --runxfail`.
Seed 1600004 had probably only been starved, since its replay ended after about 90 core-seconds.

**Two profiles at ad09247d.** We replayed seeds 2100108 and 2100356 under `py-spy` for 11 minutes each, on a very busy machine. They used 771 and 518 core-seconds, and each reached its fifth case, so their slow compilations do end.
The shares are of the main thread's 955 and 1,164 samples, over all those cases. They leave out XLA's own threads, and so understate the builds.

| Seed | Building | Exploring variants | What stops it |
|---|--:|--:|---|
| 2100108 | 41% | 19% | The cost of a refusal. The last resorts take 36%: 22% for the suggested caps and 14% for the smallest plans. Half of a build is emitting the program in Python. |
| 2100356 | 17% | 63% | Proposing tiled loops takes 53%, with 29% in `members_around`, which finds the operations of a loop. The slow case ends with a right plan that has microbatches and no such loop. |

We tried no fix. For the second, we would first try to keep what `members_around` finds from one proposal to the next.

**The quadratic parts.** `members_around` followed an array once for each operation that touches it, and searched a smaller temporary once for each of its arrays. It now visits each once, with the same results.
A Python loop that is called twice took one round of `decide_once` for each trip, if its trips held a constraint, a barrier, a scan or a branch. Merging those after four rounds, as for primitives, failed for scans and checkpoints,
because the repairs so far had made the twins differ. So after seven rounds it starts again from the unrepaired graph, and merges first. `test_an_unrolled_loop_that_is_called_twice_…` now needs at most 10 rounds where it needed 18.
Neither change bounds the builds of a refusal, which are most of the other seeds' time.

**On slower cores,** seeds 310023 and 315001 pass the 200 core-seconds again. The second takes about 199, and 745,000 counted operations, so its test now limits that count to 800,000.
So does that of the first, which takes 622,000. Side by side, it took the same count and the same 269 core-seconds with the previous release.
