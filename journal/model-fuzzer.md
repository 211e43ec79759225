# Fuzzing models' training steps

**The problem.** Under a memory cap the gradient of `max` was silently zero, while 20,000 cases of
[the program fuzzer](fuzzing.md) and 2,000 [fuzzed jobs](job-fuzzer.md) were clean. An independent review found it in an hour.

    python -m tests.fuzz.models --seeds 1000000 1005000 --jobs 32 --log models.jsonl
    python -m tests.fuzz.models --replay 17 --shrink

## Why the older fuzzers missed it

| They | So |
|---|---|
| compare whole numbers exactly, and feed rounded values only to smooth operations | a maximum only ever saw exact values, of which every copy has the same bits |
| built their training steps from six smooth layers | no rewrite ever recomputed a comparison of floats |
| applied passes directly, with the cache off, and ignored refusals | neither the search nor its false refusals were seen |
| drew no rewritten program of over 200 operations on a mesh | none of CI's 15 such cases had a pipeline |
| drew jobs for their pytrees, dtypes and resumes, with a cap of 0.8 or 1 of the need | those hardly called for a rewrite |

The first was a deliberate choice, and it is still right for rules. It removed the very thing that was wrong.

## What a case is

A seed draws one *model*: one to three of 27 kinds of block in a layer, seven ways to stack layers, a user's checkpoint, six losses,
an optimizer, and float32, float64 or bfloat16. It also draws a mesh, a target and an annotation. A *case* is that model under one cap and
set of flags. It is planned by `meshcut.jit` or `meshcut.plan`, compiled, run on two sets of inputs, and compared leaf by leaf.
A seed has six cases, or eight if its mesh allows stages. They share the reference and a cache. Only a case that ran and agreed counts
as clean: a refusal does not. Two caps can lead to one plan, so the totals also count distinct plans.

Seeds from 1,000,000 on also draw second derivatives (a gradient penalty, or a gradient through an inner step), two gradients in a row, a `custom_vjp`
that calls `jax.vjp`, a constant key, and guarded roots and logarithms of rounding noise. The earlier seeds keep the models that they always drew.

Their first campaigns were small, and had a watchdog of 60 core-seconds in place of 200:

| Code | Seeds | Result |
|---|---|---|
| 43807c4 | 9 of 1000000 to 1000009 | 7 wrong answers in 2 models, both with a guarded singularity, and 1 compile past the watchdog |
| With the guards fixed | 18 of 1000000 to 1000019 | No wrong answer. 3 models [crashed the compiler](bugs/integer_in_custom_vjp_crashes_compiler.md), and 4 had a compile past the watchdog |
| With that crash fixed | 1000010 to 1000018 | No failure |

97% of the seeds run in the fuzzer's own process, 96% of those with LLVM's optimizations off. The rest are jobs on real workers.
Most capped cases forbid microbatches, which the search otherwise prefers to recomputation. Jobs are planned after a nearly equal model, and run from the cache. Half of the cases disturb the last bits of every copy of a float.

## Decisions

**How to tell a lost gradient from a near-tie.** At a near-tie, one device's own gradient jumps under a last bit.

| Option | Why not, or why |
|---|---|
| A fixed tolerance | It must allow a whole flipped term, which is the size of the fault. |
| Excuse a mismatch afterwards, if the reference turns out to be unstable | The verdict would depend on the answer under test. |
| Have each block report its margins | Every block would need its own analysis, and a missing one is a false alarm. |
| float64 alone | Near-ties vanish, but so do casts and float32 kernels. Kept for 40% of models, and as the fallback. |
| Nudge the inputs in opposite pairs beforehand, and discard those for which the reference jumps | Kept. A leaf's tolerance is 4 times its movement: typically 3e-5 of its largest element in float32, and 1e-11 in float64. |

Discarding near-ties would also hide a threshold that flips only there. So many blocks sit *on* their boundary for every input:
`x == max(x)`, `x >= kth_largest(x)`, a median, and a kernel whose backward pass compares with a saved maximum.

**Plain `jax.jit` is not always right.** We first took it as it is. With LLVM's optimizations off it returned NaN for the gradient of
`x / abs(h).max()`, on JAX 0.10.2 and 0.12.2: fusion computes `h` twice, and no element equals the maximum. The fuzzer then discarded exactly the models
that mattered, as having no reference. So the reference runs with fusion off, where it agrees with eager JAX to 6e-8. That has a trap
of its own: on 0.10.2, XLA's older emitters without fusion get gradients wrong by 2e-3 to 1e-2. The reference uses the newer ones.

**False refusals cost nothing to find.** If any case of a seed needs no more than the cap under which another was refused, and that one's flags
allowed it, the refusal was false. These and compiles that outlast a watchdog are failures. A refusal is followed by a case with the cap that it suggests, and a third
of the time by two caps just below that, one of them also with a forced number of microbatches ([refusals.md](refusals.md)).

**Large programs in the program fuzzer.** The limit of 200 operations is gone. What XLA could not finish was a random strategy at every
node. A larger program now has those at 60 nodes and the planner's elsewhere. With 200 random nodes, a program of 6,653 took 40 s
and one of 492 on nine devices took 45, so the size of the program was never the cause.

**The watchdog counts core-seconds.** By the wall clock, a busy machine had turned a slow seed into a runaway.

## What it costs

A typical case takes 1 to 4 core-seconds, and the reference 2 to 3 for each model. Refusals build several plans, declined flags
give no case, and disturbed bits double XLA's time. On an overloaded machine, a *clean* case therefore came to 4 to 5.5 core-seconds,
against an aim of 2 to 3. With the best-first search, 64 models gave 350 clean cases in 2,640 core-seconds, which is 7.5 each.
That includes ten unfinished models, and leaves out the workers' own processes. CI runs seeds 0 to 4 and 1000016, and for each rewrite one model for which the search must choose it.

## What it found at first

| Finding | Whose |
|---|---|
| NaN gradients of maxima, under each of five rewrites, before decisions were made once | the compiler |
| The disturbance changed the result of a kernel that only takes a maximum (seeds 0 and 403) | the test mode |
| A refusal of a cap that the plan for a larger cap fitted (seed 27) | the earlier search |
| `--stages` declined for four layers that are sliced from a stack, though six work | rerolling |
| The program fuzzer never drew the recomputation of a branch | its generator |

With the repair of decisions switched off, each of three drawn models with a maximum failed in its first case, and CI
checks the same for microbatches and for recomputed scans.

The first 1,800 models gave three wrong answers, all with disturbed bits, and none was the compiler's:

- In two, the activations had diverged, and one had a loss of 2.7e7. The mode gives a softmax's maximum other bits than its logits, and a last bit
  of such a logit is larger than 1. Storing the input of every softmax would cure that, but would forbid tiling the logits, for the sake of runs that are lost
  already. The tolerance now includes 16 roundings of the loss, and inputs for which that is too much are discarded.
- The third had 16 layers in bfloat16. Undisturbed, its error was 0.03 of the tolerance. With four seeds and two plans it was 0.26 to 1.06,
  so the mode itself uses half of the tolerance. Disturbed cases in bfloat16 now get twice as much, and all others the same as before.

One more case outlasted the watchdog on workers, and was right when we let it finish. To save 3 kB of a 6 MB cap, the search had tiled a step
with 42 collectives into one with 9,497. That is a fault of the planner's, and is still open.

The 3,168 scatter harnesses had never run on workers. All passed there, in 27,942 splits: `python -m tests.harnesses --only scatter --engine native`.
That takes about a core-second each.

## The campaigns

Each ran fresh seeds on 10 to 18 machines until it was stopped. The models in progress at that moment, at most 8 a machine, are not counted, and
slow ones are more likely among them. The generator gained blocks after the first campaign, so a seed must be replayed at its own commit.

| Commit | Models | Clean | Of those, on a mesh | Wrong (models) | Error | Falsely refused | Runaway | Refused | Flag declined | No reference |
|---|---|---|---|---|---|---|---|---|---|---|
| 25b076d | 3,802 | 21,234 | 11,639 | 13 (7) | 1 | 10 | 14 | 1,856 | 1,877 | 13 |
| 7c590d3 | 2,915 | 16,204 | 8,557 | 3 (2) | 0 | 0 | 8 | 1,470 | 1,447 | 4 |
| 3045f7e | 4,649 | 25,975 | 14,027 | 23 (9) | 0 | 1 | 16 | 2,219 | 2,329 | 8 |
| a08c4ba | 709 | 3,825 | 1,940 | 3 (1) | 0 | 2 | too short to tell | 340 | 424 | 2 |

No case exceeded its cap. The error is seed 436, the slow plan described above.

**One fault was the compiler's.** In seeds 10905, 11828 and 12298 a layer inside the user's `jax.checkpoint` ranks the rows of a scatter-add. Such a scatter must add
in the order of one device, but we exempted all those of the backward pass, taking them for gradients. The recomputed one was split, its ties broke, and gradients
were off by 10% on three devices, with or without disturbed bits. A ranking in the backward pass now orders the scatters there too (a08c4ba).
The three seeds are now clean, and so were the 266 cases that ran of 70 more models with such a scatter, a checkpoint and a mesh.
No campaign of 20,000 cases has run since that fix.

The other seeds that the judge called wrong were each replayed. We did not loosen the judge for them, so those campaigns failed on one or two models in a thousand.

| Seeds | Cause | How we know |
|---|---|---|
| 606, 833, 2546, 3768, 62596 | Diverged logits, and the test mode gives a softmax's maximum other bits | All are right undisturbed. 606, 2546 and 62596 are also right when every softmax's input is stored, and the other two were not tried so. |
| 2757 | The same with a loss of 4e7 to 8e14, and NaN even undisturbed | Plain `jax.jit` gives NaN too. Only the reference without fusion does not. |
| 3143, 12441, 13314 | Activations above 1e15. The test mode spoils the exact zero in the derivative of a saturated `tanh`. | Right undisturbed, and right when the derivative is written as `1 - t**2` |
| 10085, 12281 | Activations of 1e30 and of 1e6 | Right undisturbed. The causes are [below](#the-false-alarms). |
| 3285, 4054 | 16 layers in bfloat16, disturbed | Undisturbed, the error is at most 0.06 of the tolerance. Disturbed, it reached 2.35. |
| 4536 | A true near-tie: two of a router's probabilities are one last bit apart, after the activations have decayed | Right undisturbed, and with three of seven disturbances. Nudging the inputs cannot move a probability of nearly 1/4. |
| 64033 | The rounding of XLA's unoptimized code, at 1.2 times the tolerance | Plain `jax.jit` with the same options has the same error in every leaf. With a user's options Meshcut is as near to float64 as the reference. |
| 102814 | Probably a near-tie among the tokens that experts choose, which we did not locate | Right undisturbed, and right in float64 with the same disturbances |

**An independent review of the wider tolerances.** With the repair of decisions switched off, the judge before and after them failed the same nine of ten drawn
models with a maximum. But the allowance for a large loss also applied to undisturbed cases, which need none, and it no longer does. Two guesses were wrong.
The loss does not show that a model has diverged: seed 606 has a loss of 2.7 with activations of 1e4 and more. And twice the tolerance is not enough for bfloat16.

## The false alarms

Switching off one part of the test mode at a time showed two faults in it, both now mended.

- Clipping compares the norm of the gradients with a limit, so the mode took every gradient for the input of a decision, and gave each of its readers
  other bits. That spoils `g + g * tanh(x)` at -1. It alone explains 12281, and 10085, 12441 and 13314 clip their gradients too.
- It disturbed a division by exactly 1, which is exact. That is how a saturated softmax's derivative cancels. Seed 10085 needed both cures.

In 64033 the cause is XLA's two approximations of `tanh`, which differ by up to 6 last bits. Plain `jax.jit` with the cases' options misses the tolerance by the same factor of 1.2.

Nudging the inputs cannot show that, nor a near-tie between saturated values. So after a mismatch, the judge runs the *reference* 64 times with random rounding errors
(Monte Carlo arithmetic, `rounding.py`). If every error is within 4 times that spread, the case is *ill-conditioned*: neither clean nor wrong. A campaign fails if over 1% of its models are, or [any undisturbed case](test-reviews.md#the-model-fuzzers-tolerances).
The measurement reads nothing from Meshcut, and keeps exact ties, so a lost gradient is still wrong. For 12 of 13 drawn models in float32 or float64 it allows less than the old tolerance,
and for the other 1.2 times as much. It takes 10 to 50 core-seconds, which is why it is not made beforehand.

We did not excuse a case because plain `jax.jit` with fusion errs as much. That loses the gradients of maxima too, and would excuse the very fault that we look for.

**Left open by the campaigns**, and taken up in [refusals.md](refusals.md). Seed 1804 of the first campaign and 61622 of the third are refused although a slightly larger cap finds a plan that fits ([one-search.md](one-search.md)).
So are 103228 and 153202 of the fourth, which we have not examined. In the last, twice the cap finds a plan that is 26% below it.
Of the first campaign's 14 runaway compiles, five have 48 unrolled layers, and the rest are two to six unrolled layers on a mesh under a cap. Only one was traced, to XLA itself.
The runaway seeds are:

- at 25b076d: 198, 1010, 1251, 1638, 1664, 2068, 2124, 2616, 2917, 3082, 3097, 3204, 3418 and 3812;
- at 7c590d3: 4472, 4482, 5862, 6119, 6630, 6849, 6876 and 7620;
- at 3045f7e: 10439, 10885, 11382, 11658, 12591, 12837, 13305, 13786, 61217, 61388, 61666, 61727, 61745, 63600, 64042 and 64100.

The first campaign's false refusals were 360, 734, 1432, 1804, 1999, 2077, 2677, 2940, 3322 and 3654. All but 1804 now fit.

## A campaign after copies were forbidden to meet

At 3d589e7, 8 machines ran 522 new models for nine minutes. The probes after each refusal, and the longer refusals themselves, have halved the rate.

| Clean | On a mesh | Wrong, over the cap or ill-conditioned | Falsely refused | Runaway compiles |
|--:|--:|--:|--:|--:|
| 3,048 | 1,451 | 0 | 19 cases of 9 seeds | 6 |

The false refusals are seeds 308021, 309029, 309042, 311014, 312022, 312029, 315004, 315010 and 315042. In two of the three that we read, `microbatches=3` fits a cap that the
default refuses. The runaways are 308005, 310023, 312021, 313019, 315001 and 315019. 20,000 cases have not been run on this code.
Three of each kind are now in CI, and pass, except 315001 on the newest JAX: see [the refusals](bugs/suggested_cap_contradicts_refusal.md) and [the runaways](bugs/planning_runs_away.md).

## Campaigns with the later kinds of model

These drew second derivatives, constant keys and guarded singularities too. Each ran on JAX 0.10.2, on a part of one busy machine, until it was stopped.
A model takes about two core-minutes, and those in progress at the end are not counted. Only the verdicts of the first were kept.

| Commit | First seed | Models | Clean | On a mesh | Wrong (models) | Error | Falsely refused | Runaway |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 43978e2 | 1010000 | 189 | | | 5 | | 2 | |
| 9876dfb | 1100000 | 129 | 742 | 301 | 0 | 0 | 0 | 0 |
| 71c9b60 | 1100200 | 157 | 958 | 505 | 0 | 1 | 0 | 1 |
| c833ffb8 | 1200000 | 550 | 3,217 | 1,530 | 1 | 6 | 1 | 8 |
| 7b6d6779 | 1300000 | 281 | 1,644 | 860 | 0 | 1 | 1 | 3 |
| 9668e162 | 1400000 | 39 | 228 | 102 | 0 | 0 | 0 | 0 |
| 898338dd | 1500000 | 138 | 804 | 377 | 0 | 2 | 0 | 2 |
| d907cb36 | 1600000 | 31 | 174 | 72 | 0 | 0 | 0 | 2 |
| 9e2ad12c | 1700000 | 117 | 652 | 224 | 0 | 1 | 0 | 2 |
| 7c5ea0bd | 1800000 | 178 | 1,055 | 556 | 0 | 0 | 2 | 5 |

- The first campaign's five wrong answers were NaN gradients with disturbed bits, and had one cause, which is fixed: a mask was shared between two copies that the user wrote.
- The later wrong answer, seed 1200305, had NaN gradients with no disturbance. [It is fixed](bugs/custom_backward_pass_misses_its_own_maximum.md). Reviews of that fix led to three more, and the campaign began again after each.
- Of the false refusals, 1010113 has been cured, and 1010082 was the judge's mistake. 1200207, 1300208, 1800069 and 1800124 [are open](bugs/a_larger_caps_plan_fits_a_refused_cap.md).
- The errors are seeds 1100327, 1200092, 1200199, 1200415, 1200453, 1200455, 1200551, 1300167, 1500029, 1500137 and 1700102. JAX 0.10.2 raises them in the reference, before Meshcut runs.
- Since the search skips loops that save no memory, the runaway 1100294 is refused in about 140 of its 200 core-seconds. The others [are open](bugs/planning_runs_away.md).
  A compile also counts as one if it gets nowhere in 800 s by the clock, and the last campaigns ran at the lowest priority.
- Replayed at 8c232e7d, before the last fixes, 1800069 and 1800124 are falsely refused too, and 1800006, 1800128 and 1800140 run away too.

No campaign of 2,000 models has run on one version of this code, and only the last row is of the final compiler. Such a campaign takes about two hours on 32 idle cores.

## After fused attention, routed experts and the new pipelines

We meant to run 500 models from seed 2100000 on, and finished 310 in the hour that we had, on a part of a busy machine. Those in progress at each stop are not counted, and slow ones are more likely among them.

| Commit | Models | Clean | On a mesh | With stages; fused attention; routed experts | Wrong | Error | Falsely refused | Runaway |
|---|--:|--:|--:|---|--:|--:|--:|--:|
| 147b22a5 | 108 | 633 | 319 | 68; 8; 8 | 0 | 0 | 0 | 0 |
| f13201dd | 202 | 1,199 | 603 | 128; 28; 36 | 0 | 1 | 0 | 2 |

The error, seed 2100155, is raised in the reference. The runaways are 2100108, which is not disturbed, and 2100356. Both take second derivatives under a cap, and we have
[profiled](bugs/planning_runs_away.md) them. The aim of none is **missed**. Few models reach fused attention, so this campaign says little about it.
The search has changed twice since, in 8ee858d8 and 4ab7bfd9.

After those changes we began 190 more at ad09247d, from seed 2200000 on. In 35 minutes on eight busy cores 116 finished, which makes 426 of the 500.
They gave 686 clean cases, of which 376 were on a mesh and 58 on workers. No answer was wrong, and no plan was over its cap. These finds are open. The refusals and runaways are among the tests that are expected to fail:

- **Two models are falsely refused, so that aim is missed too.** Seed 2200024 needs 488 kB with `as_written`, yet the default refuses 732 kB and suggests 4.1 MB.
  That gap is near the 3.8 MB of the kernels' workspace, so we suspect that a default pass brings in a kernel that is never taken back. Seed 2200063 is refused under two caps that `microbatches=2` fits.
- Seeds 2200000, 2200013 and 2200054 run away, each in a disturbed case under a cap.
- Seed 2200106 raises an error in its first case, [which was JAX's own](bugs/k32_model_seed_raises_an_error.md).
