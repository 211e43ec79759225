# Planning that a researcher can wait for

## The problem

The 18B decoder took 10.2 s to plan on an idle machine, its unrolled twin about a minute, and library models one to five minutes.
Automatic rewrites make it worse, because each variant of the graph is another problem to solve.

## What we tried

| Change | Effect | |
|---|---|---|
| Never solve a variant whose [lower bound](rematerialization.md) is over the budget | one search fewer for a step without checkpoints | kept |
| Nodes of one kind share their tables of strategies and costs in the solver | 3.15 to 1.59 CPU seconds a solve | kept |
| Several prices of memory at once, instead of one after another | two rounds of solves instead of five or more | kept |
| The report no longer searches for each reshard's next best alternative | that search runs only when the explanation is asked for | kept |
| Solutions are cached under a key that leaves out constants | a new learning rate needs no search | kept |
| Merging chains of elementwise nodes before the search | | not built |

We expected the solver's time to be in its dynamic programming. The profile showed hash lookups: every node had its own cache of
costs, although a transformer has few kinds of node.

## Parallel prices cost quality twice

The first ladder tried 0.5, 1, 2, 4 and 16 times the rise in price together, and did not refine. The "deep" decoder's predicted step
went from 0.5376 to 0.558 s. With a second round between the last price that was too low and the first that was enough, two meshes
gave 0.5407 and 0.5328 s, against 0.5376 and 0.5372 s for sequential bisection.

The second loss was less obvious. The 18B decoder sent 78.5 GB instead of 76.5. The sequential search had a side effect that nobody had
designed: a small price led out of a local optimum of the unpriced solution, and every later solve started from that better point.
The ladder started all its solves from the unpriced one. The difference was six light nodes. Each round now starts from the fastest
solution so far, which restores 76.5 GB. Our first guess, that the greedy filling was at fault, changed nothing.

## Where it stood before the search was rewritten

On an idle machine, from an empty cache, in three runs:

| 64x8, 32 GB | Before | After | Target |
|---|--:|--:|--:|
| decoder | 10.2 s | 7.5 s (7.4 to 9.4) | 6 s, **missed** |
| the same without its checkpoint | refused | 8.1 s | 6 s, **missed** |

What is left is spread over importing JAX, tracing, the search and XLA's compile, which gives the certified memory. Merging
elementwise nodes is what we would try next.

## With one search and a relaxation

The [new search](one-search.md) solves more variants at more prices, and first made planning slower. We profiled nine jobs on an idle
machine. The golden plans did not change.

| Change | Effect | |
|---|---|---|
| Microbatching finds a cycle of live-outs after each sweep, and not when a level passes its limit | that took 4 to 18 s on large models, and is now gone from the profile | kept |
| The solver remembers each move's candidates, and keeps reshard costs in a flat hash table | 26% fewer samples in the solver on Llama 8B, with the same plan | kept |
| Filling a budget prices each mixture of two solutions from two measurements | it had asked the solver twice for each group of nodes | kept |
| A larger budget gets no second search if unlimited memory would save under 1% | about 2 s on Llama 8B | kept |
| All rows of a stack look alike when repeated nodes are merged | T5 has 4,072 nodes in place of 4,952 | kept |
| XLA's process no longer has a single malloc arena, for which its code generators queued | the step's compile went from 1.7 to 0.7-1.1 s for the decoder, and from 2.8 to 1.5-2.0 s for Llama 8B | kept |
| `plan` never collects garbage, and screens annotations for warnings with a rough search | not timed by itself | kept |
| Rerolling from 5,000 operations in place of 8,000 | see below | not kept |

We guessed that the solver's time was in hash lookups again, and that caching would halve it. Variable elimination is now its largest
part, and one local search uses one core.

Seconds from an empty cache, on 32 otherwise idle cores. The decoder ran alone, and the others up to six at a time. The first five rows
are medians and ranges of three alternating runs, and the rest are single runs. `benchmarks/results/planning.json` has them all.

| 64x8, 32 GB | Old search | New search | Target | Predicted step, new over old |
|---|--:|--:|--:|--:|
| decoder | 9.4 (8.9 to 9.9) | 9.3 (8.9 to 10.0) | 6, **missed** | 0.95 |
| the same without its checkpoint | 10.8 (10.4 to 10.8) | 18.7 (18.4 to 22.6) | 6, **missed** | 0.82 |
| the same, unrolled | 19.4 (18.1 to 19.4) | 31.7 (29.7 to 32.2) | 15, **missed** | 0.82 |
| Transformers' Llama 8B | 23.5 (22.7 to 25.0) | 26.7 (24.4 to 30.1) | 15, **missed** | 0.82 |
| its 70B | 42.8 (41.5 to 44.0) | 52.1 (49.7 to 54.3) | 45, **missed** | 0.82 |
| ViT, Gemma | | 21, 26 | 30 | |
| GPT-2, BERT | | 35, 39 | 30, **missed** | |
| Whisper, T5 | | 108, 134 | 30, **missed** | |
| ResNet-50 on 8 devices of 4 GB | | 71 | 60, **missed** | |

The two searches have different models of time, so the last column is approximate. The gain is the recomputation that microbatches avoid.

So the new search still plans more slowly than the old, and finds faster plans. What is left is mostly the series of solves at rising
prices of memory, each of which waits for the last: T5 makes 12 of them in one search, at 1 to 4 s each. We would next spread one local
search over several cores, and merge elementwise nodes. On Llama 8B, importing and tracing the user's model take 5 s or more.

A fuzzed model of 48 unrolled layers with Pallas kernels, sorts and branches took 133 CPU seconds to build. The search was 3 s of that.
Its 6,367 operations are too few to be rerolled, and plain `jax.jit` takes 109 s to compile them too. Rerolled, it builds in 6 s, and holds
6% more memory. We left the threshold alone, because [rerolling costs smaller models traffic](rolling-up.md).

## Stopping when nothing is left to gain

We had meant to run the series of solves side by side. A trace showed that most of it was not needed. Each tolerance was a fraction of
the rent or of the traffic, so a step that memory cost 2% was refined to 0.01%.

| Change | Effect | |
|---|---|---|
| Stop once the prices tried suggest that under 0.25% of the step is left, start at a rent of 2% of it, and reuse a budget's prices for the next | 3 priced solves in place of 13 for the decoder without its checkpoint | kept |
| The relaxation stops within 0.25% of the whole cost | 1.2 CPU seconds a solve for `gqa_lm`, in place of 7.7 | kept |
| Finalists are lowered once, and not at all where nothing overlaps and the sum agrees with the timeline | 2 lowerings in place of 12 | kept |
| A tolerance on the step alone | the unrolled decoder sent 108 GB for 89, in a tie | it is also at most 4% of the traffic's time |
| Four rows at once in the relaxation's inner loop | nothing that we could measure | not kept |

CPU seconds without XLA's, in single runs on six busy cores, so the ratios are rough. The new runs shared them with more work.

| 64x8, 32 GB | before | after | predicted step, after over before |
|---|--:|--:|--:|
| decoder without its checkpoint | 24.0 | 16.8, and 13.2 with less load | 1.000 |
| the same, unrolled | 38.5 | 30.7 | 0.999 |
| Transformers' Llama 8B | 29.8 | 26.4 | 1.000 |
| T5 | 204 | 122 | 1.012 |

The regret benchmark takes the same CPU time as before, since described links now get more variants.

## Against the release

These are seconds from an empty cache on [a quiet machine of 32 cores](cpu-step.md#on-a-quiet-machine). A star marks a run on eight of them, beside three other runs. The rest ran alone, but on a host that was busier.

| | 66007733 | 43de503b* | 0a223cc0 | Target | Largest process before and after, GB |
|---|--:|--:|--:|--:|--:|
| decoder, 64x8 | 8.5*, 8.9 | 13.3 | 17.7 | 5, **missed** | 1.1, 1.5 |
| the same, unrolled | 41.6* | 29.5 | 48.0 | 10, **missed** | 1.4, 1.9 |
| decoder, 512x8 | 16.4* | 9.7 | 12.6 | 8, **missed** | 2.0, 1.6 |

So the decoder on 64x8 takes 1.6 to 2 times as long to plan as in the release, and longer than on 512x8.

## Back under the release

Profiles showed that no phase had become much slower. The search was going round more often. These are single runs on four cores of a busy machine, where
core-seconds for the same work differ by up to a factor of two, so the counts say more than the times.

| Change | Its own gain | What it costs |
|---|---|---|
| The first budget is 98% of the cap less 16 MiB on the native engine, in place of 87% (eb1b79f7, 6a49cdd1) | The 18B takes one search and one build for two. The second round had been 7 of 21 s | Of twelve large plans, none is over 0.3% slower. LoRA on 70B needs 17 to 20% more than its estimate, and takes two builds as before |
| Advice first drops all annotations at once, and each alone only if that saves traffic (425483f3) | Two solves for each build in place of nine. They had taken the interpreter's lock from the lowering | The solver minimises time, so dropping one annotation might save bytes where dropping all does not. The screen is half as strict for that |
| A later budget does not solve a variant again if its earlier prices show that it loses (d53c82d1) | "deep" on 8x8 makes about ten searches under a budget fewer, for the same plan | That is a guess, and no bound |
| After a miss, a finalist whose overlapped program holds enough less is built before any new search | "deep" takes one search and two builds, for three of each: 42 to 27 s. Its plan went from 4.68 to 4.60 s | It may be 2% slower than the plan that missed |
| A rewritten variant that is estimated far over the cap is built only if other estimates were too high (6a49cdd1) | "small" on 4x2 takes two builds for three, which was 3 of 12 s | |
| A pass's result is not analysed for decisions twice (d53c82d1) | 2.5 of the unrolled decoder's 20 s of Python | |
| Variable elimination adds runs of a table, and not single entries (d53c82d1) | 7.4% of the samples for 9.2%, with the same plan | |

The margin of 13% dated from caps of a few MB. With nothing to overlap, thirteen examples needed at most 14 MB more than their estimates, and eleven of twelve large jobs at most 1.1% more.
With overlap the estimate is blind. Finalists of "deep" that were all estimated at 55 to 56 MB needed 62 to 73, and the liveness of their lowered programs, 39 to 55 MB, ranks them nearly right.

| Seconds from an empty cache, old and new in turn | 66007733 | After | Target | Predicted step, after over before |
|---|--:|--:|--:|--:|
| decoder, 64x8 | 10.1, 11.1, 9.9 | 9.7, 9.0, 8.0 | 5, **missed** | 0.93 |
| the same, unrolled | 45.2 | 19.8 | 10, **missed** | 0.93 |
| decoder, 512x8 | 19.5 | 10.2 | 8, **missed** | 0.97 |
| "small" on 4x2 | 15.7 | 14.9 | | 0.98 |
| "deep" on 8x8, not in turn | 29.1 | 27.2 | | 0.98 |

**What is left.** Of the decoder's 9.0 s, imports and the report take 1.8, the job's own first batch 0.5, tracing and passes 1.2, the solver 2.6, lowering 0.9 and XLA 2.0.
Each waits for the one before. More cores shorten XLA's part and little else.

**Rerolling first is still not built.** The passes before it take about 3 of the unrolled decoder's 20 s, and it would change every rerolled run's identity. Tracing and rerolling take 4 s.
The rest is longer than for the scanned model too, since the rerolled graph has twice its nodes, and an `init` of 9,600 instructions keeps XLA busy for 4.6 s.

**"small" on 8x4 was not reproduced.** We had not recorded the target on which [its plan lost 5%](large-models.md#each-change). On four targets with slow links it was now 0.99, 1.00, 1.01 and 1.02 times the release's.

## A mesh of 63x8

On 63x8 the decoder sends 182 GB, against 76.5 GB on 64x8, and its predicted step is 2.8% longer. That is the planner's choice and not
a failure of the search. A batch of 1,024 rows does not divide over 504 devices. Plain FSDP would give each device three rows where the
mean is 2.03, and so do 48% more arithmetic. Splitting the sequence too keeps the arithmetic even, and pays for it in bytes. We did
not repeat this measurement on MaxText.
