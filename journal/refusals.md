# A refusal that a smaller cap cannot contradict

## The problem

The search steers by the cap, and its last resorts did too. So whether a step fitted was partly luck.

- Under 188 kB, one step's smallest plan needed 258 kB. Under 266 kB, it needed 280.
- Under 1 GB, Transformers' Llama 8B was told that it needs 6.7 GB, and it fitted in 3.9.
- Four seeds of the [model fuzzer](model-fuzzer.md) were refused although another cap or a flag fitted them.

Each earlier repair had added one more last resort. Each cured its case, and gave one more way to be lucky.

## The options

| Option | Why not, or why |
|---|---|
| Keep the refused plan in the cache | Whether a job fits would depend on the cache, and processes could disagree. |
| Let one family of small plans alone say yes or no | It is exactly monotone. But every capped job would pay for a second build, and we would refuse steps while holding a plan that fits. |
| One chain of plans from the fastest downwards, stopping at the first that fits | Monotone too, but the main job would walk all the way down to its cap. |
| The capped search, and then a sequence of smallest plans that knows no cap | Our first version (66d4b11). The suggested cap always fits. But the capped search could still win by luck below it. |
| The same, with the capped search run only for round caps, and the nearby ones tried before a refusal | Kept. |

**Why the first version was not enough.** In seed 103228 the capped search built a plan of 37.9 kB without microbatches, where the
smallest such plan of the sequence needed 40.5 kB, although its estimate was 4% *lower*. With caps rounded down, the lucky searches are few enough
to repeat. We repeat those whose budget is above the least estimate, and whose cap is within half that estimate of the smallest plan. That cut-off is an
assumption, and so is trying only the two closest values of `--microbatches`. Without them a refusal would take every round cap times every flag.
Rounding costs a job little, because the exact cap steers again as soon as one plan fits, and the usual caps are round.

## The smallest plans

They take no search. Each start is recomputed and tiled greedily by its `least_bytes`, and the solver then reached that bound to 0.1% on the decoder, Llama 8B
and ResNet-50. So Llama 8B does not need 3.9 GB either: with 1,024 microbatches it fits in 958 MB. The step of the first example fits in 129 kB.

- **A wrong guess: that the end of a descent is its smallest plan.** In three of six fuzzed models the untiled or unrecomputed variant was smaller once built. In seed 153202
  tiling halved the estimate and raised the true peak from 101 to 141 kB, since XLA had fused the temporary away. All the variants of a start are now
  built before the next start's, and those with up to four times the estimate if effort is left.
- **A wrong guess: that recomputing first does no harm.** Seed 153202 was still refused after that: recomputed and tiled it needs 643 kB, and only tiled 109. Small functions
  now get both descents. So the sequence is only as good as its moves, and a search under a much larger cap can still find a plan below it.
- **A wrong guess: that stages belong in the first round.** Looking for ResNet-50's layers three times took 19 s of a 100 s refusal. They now come second.
- **The first plan that fits can be absurd**, such as 4,096 microbatches where 32 fit. The capped search's near misses are built afterwards, and if none is faster, a
  bisection finds the fewest microbatches. At first that traded them for tiles, and was slower still.

## Advice

"Without this annotation it should fit" scaled an estimate, and was wrong by 16% for a job whose buffers grew. It is now planned and built. With `--devices`, the mesh
depended on the cap, so 16.9 MB was suggested and then refused. A job that does not fit on the fastest mesh now gets the one that needs least memory.
The number of devices that a refusal suggests is still an estimate, since a job may trace differently on another mesh.

## Runaway compiles

We replayed 17 seeds with a timed log, and expected one pathological pass. There was none.

| Cause | Cure |
|---|---|
| A failing search could build over 20 plans, whatever their size. Small uneven steps on links without latency have hundreds of collectives, of about 30 XLA instructions each, and took 10 to 26 s a build. | The smallest plans have a limit on effort that counts instructions and transfers. The capped search builds at most three before them, and none that misses its budget. |
| Under a budget that no tiling reaches, the proposer tiled every array, in as many trips as it could. | Loops and trips are then sized to what is left. |
| Each variant traced the tiled code of the same operations again: 22 of 72 s in one profile. | One table serves a whole compilation. |
| `meshcut.jit` ran the whole search twice for state on the host, and each search ran the same passes again. | Each part runs once, and passes and executables are shared. |
| Solving for the very least memory added hundreds of collectives to save a few kilobytes. In seed 12837 that plan took 71 s to build, and needed 153 kB. | A solution may leave 16 bytes for each operation unsaved. That plan takes 14 s, and needs 109 kB. |

**This has not ended them.** The machine was overloaded throughout, so all these times are perhaps twice too long. Seed 10439 now finishes its capped cases in 34 and 51
core-seconds, and seed 11382 its worst in 144. Seeds 436, 12837 and 61217 each still had a refusal that outlasted 200 s by the clock. A count of instructions predicts XLA's time
poorly: with disturbed bits, one plan of seed 436 became 144,000 instructions of XLA's. Seed 11658 is 12,869 operations with `--as-written`, which forbids rerolling, and its
time is one call of XLA. The fuzzer now fails for all of these, and no campaign has run since. Refusing ResNet-50 under 2 GB took 98 core-seconds, against an aim of 60.

## A mask that all heads share

It has an eighth of the scores' elements, so it was no part of their loop. It was not copied into it either, because its threshold is a decision. Taking in every
array with the scores' two long dimensions would take in the embedding of a chunked loss, and join all the layers that share a causal mask. So the array must also be
twice as large as what the loop's matmuls read, and lead to no other large array. The step that was refused with 293 MB now fits a cap of 150. No example's plan changed.

## When microbatches win

A review's check that a report names the recomputed layer, and not its norm, began to fail because that job now gets 16 microbatches and recomputes nothing. That plan
is the better one, 75 s against 86. But its report did not say what the choice had been between, so it now names the recomputation and the 11 s that it would add.
