# A copy of a value is not that value

## The problem

An independent review trained a step under a memory cap, and its loss never moved. The gradient of `max` looks for the element
that equals the maximum. Recomputation kept the maximum, which is small, and recomputed the array, whose last bits came out
differently, so no element was equal. With microbatches, 8 gradients of 10 were zero. `meshcut check` passed the job, because at its
tiny size no rewrite is taken. Our fuzzers passed it, because they never compared a rounded value with anything derived from it.

## A test mode came first

Whether two copies differ depends on what XLA fuses, so a passing test proved little. `MESHCUT_DISTURB` flips low bits by a hash of
the element and the instruction (`backends/disturb.py`).

- **It disturbs every rounded result, and not only recomputed ones.** It then needs no knowledge of the passes, and cannot share
  their blind spots. It also disturbs each reader of a fusible value separately, as XLA may.
- That showed at once that steps with no rewrite were exposed too. `examples/moe.py` was off by 47% of its update, and passed once
  compared values were stored. Flax's `LayerNorm` has a `maximum(0, variance)`, whose gradient is a test for equality.
- With three bits the decoder missed `check`'s tolerance on rounding alone (6.6e-4 against 5e-4), so it flips two. For that reason too,
  `check` does not use the mode by default.
- It must spare what is truly exact. Disturbing a Pallas kernel that only takes a maximum gave a false alarm in the fuzzer.
  So did giving each reader of a gradient its own bits: `g + g * tanh(x)` no longer cancelled where tanh is -1.

## The rules

1. No decision reads two copies of one rounded value.
2. Two copies of a decision read the same bits.

A [third](#listing-what-is-harmless-and-not-what-is-exact) came later.

The options, of which only the last was built:

| Option | Why not |
|---|---|
| Save every decision's outcome | A softmax written without `stop_gradient` has a mask the size of the scores. A ReLU's is twice a layer's input |
| Recompute everything from one copy, as `jax.checkpoint` does | A router may then choose differently in the two passes. With capacities, one token shifts the slots of all later ones. It also cannot serve microbatches, whose maximum spans the trips |
| Compare with a tolerance | It changes the program, and finds false ties |
| Teach each pass what to keep | Five passes, and each future one, would need the same reasoning in its own terms |
| **Mark copies, repair afterwards, and verify** | |

`Op.origin` marks copies. `decide_once` carries the first copy out of its loops and into the other's, and `run_pass` checks both rules
after every pass. Recomputation in branches and in groups was written at the same time, and needed one call each.

The analysis costs 1.2 s for the unrolled decoder, which has 33,000 operations and takes 2.9 s to trace.

Three refinements keep the price down:

- A decision that only the backward pass needs is made once anyway, so it may be made from recomputed values. Recomputing a scan
  drops a small maximum, in place of keeping the large array.
- Whole numbers, and one IEEE operation on stored values, are the same in every copy. So dropout's masks and attention masks are
  still recomputed.
- Saved masks are packed, eight to a byte.

Finally, one copy in the graph may be two in the executable. A "materialize" operation stores the value where two paths to a decision
part, and completes it if it is a partial sum. A barrier does not do that on CPUs, where XLA drops it before fusing. The native engine
uses a call that does nothing, and the other a loop that makes no trips.

## The price

Certified peak in GB and predicted time, for the commits before and after, under a 32 GB cap. The decoder is the full one on 64x8.

| Step | Peak before | Peak after | Time, after / before |
|---|---|---|---|
| Decoder | 29.40 | 29.40 | 1.0000 |
| ... without checkpoints | 29.40 | 29.40 | 1.0000 |
| ... and with ReLU | 29.40 | 29.40 | 1.0000 |
| ... and with leaky ReLU, whose masks are saved | 29.40 | 28.46 | 1.0003, with 2.3% more bytes sent |
| ... and with a softmax that differentiates its maximum | 29.57 | 29.54 | 1.0006 |
| ... and with dropout on the attention weights | 29.81 | 29.81 | 0.9995 |
| Mixture of experts, 4x64x2 | 12.08 | 12.14 | 1.0002 |
| ... without checkpoints | 11.76 | 11.82 | 1.0004 |

The leaky ReLU's peak fell only because the planner gave up some memory for traffic. Quantised activations are the costly case, and
were not measured: Meshcut's own recomputation saves each of them.

## Wrong guesses

- Value numbering took a `while` loop's test and its body for copies of each other, and `jax.random.gamma` was refused. The cause was
  a true fault, though. Our own rewrite of a vmapped loop made each test twice, and a last bit could have kept it running for ever.
- Packing hid a mask from value numbering, and with it every matmul after a router, so none of them could be kept.
- Storing every mask that has two users changed the main job's program, for the sake of the sign of a sum of exponentials. XLA does not
  repeat a reduction, so only masks of elementwise results are stored.

## Zeros survive any distance

We first ended every cone at a plain sum, a dense matmul or the fifth rounding, and believed that one device keeps no tie beyond
them either. That is false for a zero. `((x[:, None] - x) ** 2).sum(-1) > 0` is how everyone masks the diagonal of a table of
distances. In the test mode it gave gradients that were off by 8%, as written and under each rewrite. (Plain `jax.jit` gets one
of our tests wrong too, with a loss of 12.09 for 2.09, because it fuses the two sides of the difference differently.)

| Option | Verdict |
|---|---|
| Follow all sums and matmuls | The norm of the gradients would tie with everything in the model |
| Treat each `a - b` with a common source as a decision | It would store the scores of every softmax, for the sake of `x - max(x)` |
| **Follow each cancellation forward** (`passes/float_flow.py`) | A zero survives any product, and a sum if whole rows cancel. Any other number survives only functions of itself, so a softmax's ends at its division |

No example's plan changed. The model fuzzer missed this because each of its ties was between an element and a statistic of its own
row. It now draws `distances`, which fails on the old code.

The same analysis served an [independent review](compiler-review.md), which found a tie that no comparison reads. We then tried ten
more ways to write a tie. Three others were lost: a masked sum in two steps, an inner product with labels that arrive as floats, and a
threshold that bisection finds by counting. The last was among the "two different decisions" that we had thought could disagree only by chance.

A third review found two more ways for an element to meet itself across microbatches, with gradients 300 times too large or NaN. One is
the sum of a group that has one member, as in GRPO's advantages. The other is a median, which is the mean of two picks.

## Listing what is harmless, and not what is exact

Three reviews in a row had each found a new spelling, because the analysis listed the ways to be exact. So there is a third rule: **no
operation at all combines two copies of a value** (`passes/meetings.py`), except in four ways that each have a reason
(`passes/harmless.py`). They are a derivative, a normalization with a fair epsilon, a residual connection or gate around a dense matmul, and
a softmax with nothing steep before or after it. The last three held only for large arrays, and [are gone](#the-exceptions-were-not-needed). What we fail to recognise now costs memory, and not the answer.

| Option | Verdict |
|---|---|
| Store every small array that crosses between passes | It leaves `x - x.max(0)` on large arrays, recomputation and tiling as they were |
| Give both copies one compiled body | The planner shards each pass by itself, and XLA inlines and fuses calls. Not built |
| Allow no exception | Tiled logits and batch normalization in microbatches would store the arrays that they exist to avoid |
| **Follow every copy, with four exceptions** | |

The repair is the old one: the later copy reads the first. Recomputing a scan has a cheaper one, and computes a row's sum again along
with its array. The same search, over values with several readers, finds what XLA must not compute twice. It replaced the part of
`float_flow.py` that listed picks, medians and groups of one. What is left there follows a difference of two *views* through matmuls, as
in a table of distances.

The main job's plan on 64x8 has the same hash as before, and "deep" in 4 stages has the same time, peak and traffic. Two golden plans
changed, each by storing a value that meets its own pooled elements: the U-Net's time rose by 0.02%, and the neural operator took another sharding with the same bytes.
`DecideOnce` takes 5.4 s on the unrolled decoder's 33,000 operations, where it took 5.0 (one run each, on a busy machine).

We then wrote 32 new spellings, each for a vector and for a large array, and ran them in 4 microbatches on two workers. They include cumulative
sums and products, quantiles, masked means, a matrix of groups that arrives as floats, and a maximum found by a loop. In 54 of the 64, `jax.jit` agrees with
itself without fusion, and Meshcut agreed with it in all of those. The other ten are no fair test: one device gives NaN for `sqrt(1 - (x - min) / ptp)`.

Wrong guesses on the way:

- Value numbering calls two hand-written calls of `rotate` copies, and a table of sines a copy in every layer. The first version stored them and changed ten golden plans.
- We believed that one device does not keep the mean of equal numbers exact. For 4, 8, 16 and 64 of them it did in all 2,000 trials. So a mean is let be only
  if its difference is not magnified, and `(x - mean) / (std + 1e-8)` is stored.
- A loop's carry had never been followed into the previous trip, so the maximum of a layer's *input* was not seen to come from another copy.

## The exceptions were not needed

Within half an hour a fourth review had wrong gradients through two of the three exceptions for large arrays: a temperature before a sum, a
temperature that is a count, and a negated matrix taken for a residual connection. We had assumed that the main job needs them, and had never
measured it. We removed them one at a time:

| Without the exception for | The main job on 64x8 | What else it costs |
|---|---|---|
| Copies in a softmax | The same plan | Tiling along a softmax's own dimension saves nothing. A contrastive loss keeps its logits |
| Copies in a normalization | The same plan | Microbatches store the input of each batch normalization |
| Copies through a dense matmul | The same plan, also under 80 GB. Under 45 GB, 1.0002 of the time | A kept activation may oblige us to keep another. Under 8 GB none is then kept, at 1.032 of the time |
| One value with two readers, in a softmax | 1.0016 of the time, as predicted | Every attention's scores are written once more |
| One value with two readers, in a normalization | 1,311 collectives for 1,262 | |

The first three are gone. The decoder without checkpoints, "small" on 4x4 and "deep" in 4 stages keep their plans too. The last two stay, because
there the graph has one copy, and XLA may do the same to it under `jax.jit`. Any unknown factor since the last matmul now counts as steep there.

We designed, and did not build, a softmax that is safe however steep: each tile subtracts its own maximum, and then adds the stored maximum of its first
copy less the overall one. That keeps the largest element exact. But the gradient's `g - sum(g * p)` needs the same treatment, and `logsumexp(x) - x`
a third, all to tile a dimension for which the rows nearly always serve.

Two more wrong guesses:

- One IEEE multiplication is not the same in every copy, since XLA fuses it into the subtraction that reads it. The third rule now follows every rounded value.
- Adding up gradients is not harmless. In a group of one, the gradient of `(r - mean) / (std + 1e-8)` is the sum of two opposite terms of size 1e8, and
  microbatches computed them in different passes. The gradient was off by 10%, and is now off by 1e-5. So copies of a gradient are followed as well. We first stopped at a dense matmul, and the
  same program with a matrix of groups was still off by 4%.

## The exception for normalizations was needed

We had measured only the main job, which has no batch normalization. A fifth review found that four such layers needed 6.4 MB, where they had
fitted in 657 kB. No review had broken this exception, and its error is bounded by a last bit over the root of epsilon. It is back, and narrower: the
mean must lead only to a division by a root with a constant epsilon of at least 1e-6. Its transpose is let be if every forward division with the same
divisor and size is such a mean. The four layers now fit in 1 MB. We expected the old code to be enough, but it gave 4.4 MB: it missed an epsilon
that is an argument of `jax.jit`, as in `jax.nn.standardize`, and it took a sixteenth of the batch for a small array.

The same review had two wrong gradients. We took every product in a backward pass for a gradient times a slope, but a `custom_vjp` may scale an
activation again, as in `exp(y * k - lse)`. A backward pass is linear in its gradients, so what it feeds to any other function now counts as an
activation. Following gradients from their seed would have lost those that arrive as arguments. And a power since the last matmul now makes a softmax steep.

## A simpler design was built, and lost

After [`decide_once` replaced an array by an unrelated one](bugs/gradient_penalty_wrong_under_cap.md), we built the alternative, as commits 55dfd0e to f1d5091, which the history
keeps as a side branch. A recomputed region makes its decisions again from its own floats, as `jax.checkpoint` does. Whatever crosses between the passes of a loop is
stored, and the user's own code gets no substitutions. It is 524 lines shorter.

| | These rules | The simpler design |
|---|---|---|
| Model fuzzer, seeds 1000000 to 1000011 | No wrong answer, and 71 clean cases | The same |
| 60 steps with second derivatives or recomputing `custom_vjp`s, under forced rewrites | No wrong answer; 6 declined | The same |
| The eight scripts of these bugs | All pass | Seven pass. The guarded root fits none of its four caps |
| Tests in which the gradient must follow the forward pass's decisions at a near tie | All pass | 21 get a wrong gradient |
| Other tests of passes | All pass | 15 fail: 4 pipelines are refused, 7 tilings save too little or repeat too much, 2 batch normalizations are stored, and 2 look at what is stored |
| The 18B decoder on 64x8, with and without checkpoints | 28.3 and 27.5 GB | The same |

The fuzzer discards inputs that are near a tie, so it cannot see the one way in which the two differ in their answers. We kept the rules.

## What the rules do not cover

- XLA may fuse a large value into two readers that meet in a normalization or through a matmul, as it may under `jax.jit`. A product that a sum reads
  [is stored](bugs/tie_after_the_same_function_is_lost.md), and so are [a softmax's logits](bugs/attention_with_huge_logits_is_nan.md).
- A large channel that is constant over the batch may come out of a normalization as ±1e-5 and not as 0, and a ReLU may follow. Any sharding of the sum can do the same.
- Two *different* decisions may still disagree at a near tie, as an `argmax` in the forward pass and the gradient of a `max` in the backward
  pass. So may a scalar comparison that XLA repeats in two fusions. Each outcome is then one that one device could have reached.
  Storing scalars too would add a loop to every step that clips its gradients, for a case that plain `jax.jit` has as well.
- Quantised activations inside the user's own `jax.checkpoint` are recomputed, as written.
- A primitive with a rule of the user's own is judged by its dtypes, so a comparison hidden inside it is made again when it is recomputed. Its operands are stored, so its ties hold.

## `check` forces the rewrites

It repeats its last step with up to four more plans (`compiler/forced.py`). Planning at the true size and replaying those choices at the
tiny one would test exactly what will run, but a pass's choices are positions in one graph, and `check` is not told the true size.
Kinds are combined as the search combines them, which makes four builds of seven. They are built side by side, and without `init`.
On four cores with an empty cache, checking the tiny decoder on 2x2 took 11.2 and 10.4 s without them, and 23.0 and 24.5 s with them.
All the examples pass with them.
