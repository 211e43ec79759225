# Our own order of kernels and collectives

**Nothing here ran on several GPUs.** Every time is a [replay](replayed-schedules.md) of a module that XLA compiled for H100s, at the planner's rates.

## The problem

Mixtures replayed at 4.7 to 6.6 times their arithmetic. We printed the schedule of `dropless-30b`, kernel by kernel. Of its 2.04 s, 0.61 s were waits, although a layer's kernels take about as long as its collectives.

- XLA keeps one collective in flight. The next starts only after the kernels' stream has awaited the last, so every error in its estimates idles one stream or the other.
- In the forward pass it made the 3.1 ms gather between machines synchronous, right before 8 ms of kernels that do not need it.
- Each trip began by awaiting the all-reduce that compares checksums.
- The loops for lent experts and later rounds carried the balance of checksums. So they waited for every message in flight, even when they made no trip.

## Options

| Option | Verdict |
|---|---|
| Barriers as deadlines, chosen by two more builds | This is what we had. A barrier can end a collective early, but cannot start one early. |
| Tell XLA each matmul's time | It [won nowhere](replayed-schedules.md). The limit of one collective in flight stays. |
| Starts, dones and control dependences in the StableHLO | Not built. They come before fusion, which they would cut, and the checksums' kernels do not exist yet. |
| A schedule of our own in place of XLA's, before it drops needless copies | Not built. It would be safe by construction, but we would also have to find an order that needs little memory, for every program. |
| **Reorder XLA's schedule in a pass that follows it** | Chosen. The kernels are final, XLA's order is there to fall back on, and buffers are assigned afterwards. |

The order of the collectives decides the rest, so the search moves one collective at a time. For the backward loop of `dropless-30b` it finds 40.20 ms a trip, where the links alone need 40.18 and XLA's order takes 56.2.

## What each change gains

These are replays, in seconds. "Like gpt-oss" is `benchmarks/large/jobs.py` with 36 layers of width 2,880 and 4 of 128 experts, on 256 devices with 16,384 tokens each.

| Change | `dropless-30b` | Like gpt-oss | 70B, `batch=512` |
|---|--:|--:|--:|
| XLA's order, with the deadlines | 2.04 | | 9.77 |
| Our order of the same module | 1.54 | | |
| Attention at its measured price, which speeds up nothing | 1.48 | | |
| No deadlines, and loops with a balance of their own: XLA's order | 2.30 | | 9.79 |
| The same in our order | **1.46** | 3.10 | **8.47** |
| Gathers are joined only up to 128 MiB | 1.46 | 2.86 | |
| Gathered experts are kept for the backward pass | | **2.51** | |
| The timeline of the last plan | 1.96 | 2.83 | 9.44 |

The third row is the second less the kernels' difference. The 70B's first row has the old price of attention, which is 0.2 s more.

With all of that, and the planner's other changes since [their table](published-plans.md), Transformers' `qwen-30b-a3b` replays at 3.42 times its arithmetic where it had 4.68, and `gpt-oss-120b` at 5.31 where it had 6.61.
Their timelines give 3.72 and 4.94. The second was 4.62 when the timeline had two lanes. The other two published mixtures were not planned again.

- **Joined gathers.** XLA made one gather of 17 ms from a layer's three matrices. The rows' exchange then queued behind it, and the links idled during the experts' matmuls.
- **Kept weights.** Where the links are full, memory is better spent on gathered weights than on activations. The planner could always express that, by gathering a whole stack. But that became a stream, which only CPUs
  have, so a GPU would have waited for it before the loop. Now it moves into the loop. The search also asked for its opinion on full links only in the variant that had least room.
- **The comparison of checksums** now waits in the queue like any collective, and its report is made when it arrives. So it is awaited up to a layer later, with no code of its own.
- **Plain scans** got the flat, unfilled stacks of the pipelined ones. On the 1B decoder that takes the replay's other kernels from 76 to 66 ms.

## What could have gone wrong

- **XLA has already dropped the copies that its own order makes needless.** A valid order of the graph can therefore overwrite an array that is still being sent. We take every pair of arrays that could share memory to do so.
  A test reads XLA's own list of buffers and uses, and finds none that overlap while alive.
  We also gave three large steps the most perverse order that the dependences allow. That check found nothing. Without the rule, it found a loop's carry overwritten twice in one of them.
- **JAX 0.10.2 forgets the donated arguments** when a pass returns a module. We saw it only as 4.3 GB more. An update in place would then have had no result to write to, so such a module is never reordered there.
  A small state gives up its donation beforehand instead. That release also registers a pass only with a real GPU's client, so we call the plugin's C interface.
- **Later releases dump a tuple's elements without instructions of their own,** so under JAX 0.11.2 a large module's replay took whole tuples for operands. That is mended. The pass itself gave the same waits under 0.10.2, 0.11.2 and 0.12.2.
- **XLA moves a collective that is awaited at once to the kernels' stream,** where it would run beside a queued one. We switch that pass off, and the list of thunks shows one stream.

## What stands in the way

**The aim of 2.6 times the arithmetic is missed.** The two mixtures above replay at 2.9 and 3.3, and are predicted at 3.9 and 3.8. The timeline charges 0.3 of every hidden transfer, which the replay does not, and nobody has measured that.

| | `dropless-30b` | Like gpt-oss |
|---|--:|--:|
| The model's flops at 750 TFLOP/s, s | 0.51 | 0.75 |
| Matmuls and attention at the planner's 600, with recomputation and empty slots | 0.83 | 1.36 |
| Other kernels. For the first, a third of that is checksums and sums of gradients | 0.51 | 0.61 |
| Waits | 0.11 | 0.53 |

So the kernels alone are at 2.6, and no order reaches the aim. The second job's forward pass gathers for 17 ms a layer and computes for 11.

**The real gpt-oss sends twice what our likeness does,** 402 GB a step for 196, and nearly all of the difference stays inside machines. Its experts have biases, which are looked up for each row outside the block, so we take those
rows and their gradients to be the extra arrays in its all-to-alls. Every other forward layer gathers all its experts instead, for 100 GB. A lookup by the block's own experts is a routed matmul of depth one, and could join the block. That is the next thing to build.

**Sending each token once to each machine is still not built.** It needs no new exchange: with eight choices nearly every token goes to each of two or four machines, so it is a gather of the tokens over those machines, and a partial sum.
On paper, for a layer like DeepSeek's, two machines cut the links' time from 297 to 204 ms. But 74 ms of that lie between matmuls, so the timeline would go from 337 to only 331 ms. It pays once two microbatches hide each other's exchanges.
**Two waves inside a forward block are not built either,** since that pass is already bound by its gathers. Four forced stages lost, at 3.52 s by the timeline.

**The mixture of `gpu_floors.py` hangs on an unmeasured latency.** The planner charges an all-to-all a tenth of a latency for each member, which is 0.9 ms among 64 machines, and the replay charges 0.1 ms in all.
With a tenth of the latency the search finds the expert's plan, with no stages. Its floor is 0.113 s, or 1.25 times tuned JAX's, and with its waits at the usual rates it takes 0.194 s. We changed no rate, so that plan is not chosen.
The pipeline that is chosen takes 0.246 s with its waits, and tuned JAX 0.299 s.

Two streams, for the two kinds of link, would help where both are full. We still cannot show without GPUs that NCCL's communicators never deadlock so. The planner's timeline now has one queue on GPUs.
