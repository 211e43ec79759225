# A lean module for GPUs

**Every figure here is an estimate, and nothing ran on a GPU.** XLA compiles for described H100s, and `benchmarks/gpu_floors.py` takes a roofline over the
compiled kernels, which we call the *floor*. Communication is free in it. Compiles are deterministic, so each figure is from one run.

**The problem.** The 18B step had a floor of 3.08 s, against 1.67 s for tuned JAX. Plain attention was most of that. But even with cuDNN's attention
written in the job, 0.40 s went to kernels that are neither matmuls nor attention, where JAX has 0.14 to 0.19 s. There were 956 collectives over 11 groups of devices.
A list of the kernels showed that weights and gradients were transposed, concatenated, read for each checksum, and copied in every trip of the loop.

## What each change gains

Each row is the finished module with one change taken out, for the 18B step with one microbatch. "The rest" is the floor less matmuls and attention.

| Change | The rest without it, s | With it, s | Also |
|---|--:|--:|---|
| Two layers in each trip, so that XLA need not copy the prefetched weights | 0.280 | 0.253 | XLA used to peel a trip, so it compiles no more than before |
| Adding the terms one by one, so that the sum fuses with their checksum | 0.274 | 0.253 | 0.6 GB less |
| Rotating a block's dimensions, so that cuBLAS writes the message | 0.263 | 0.253 | |
| Joining attention's four gradients inside the machine | **0.239** | 0.253 | 547 collectives for 692 |
| Permuting the small pieces, on the mesh `data=512` | 0.311 | 0.232 | **697 collectives for 550** |
| Repeating exact steps in place of storing them, with attention not fused | 1.34 | 1.00 | |
| A charge for unusual groups, measured on the old module | 0.40 | 0.38 | 766 collectives for 956, and 7 groups for 11. Charging for permutes too left 4 |
| Flat rows in a loop's stacks | | | 26.5 GB for 29.5, since XLA had transposed a whole stack between the passes |

A loop now also carries its gradients only after they are summed inside the machine. We did not measure that alone. The old module spent 0.03 s on copies of them.

Joining is a trade. A copy of 105 MB takes 70 µs, and we only assume that a collective loses as much to its launch and its slowest member.
We chose the limit of 128 MiB knowing that it takes this job under 600 collectives. XLA's model agrees, with 0.41 s of waiting for 0.67, but a GPU must settle it.

## The floor can fall while the step gets slower

The first lean module (fcef4106) took the rest from 0.38 to 0.25 s, and XLA's estimate of waiting rose from 0.27 to 1.32 s. No gather overlapped anything.
So we read the schedule after every change.

- XLA joined a layer's gathers inside the machine with the next layer's prefetch, and waited for both. Now those are prefetched too.
- XLA runs one collective at a time, as late as it can. So the prefetch came after the layer's own gradients, with no matmul left. Barriers now give it a deadline.
- Three places for those barriers were wrong. One before a matmul's operands, and one on all live results (73b190ca), each cut a fusion in two, at 0.01 s.
  One at a quarter of the work fell on a matmul that depended on no other, so only that one hid anything. The barrier is now on a single matmul's result, at 40% and 80%.
  Those two fractions are fitted to the decoder.
- The last message of a layer's gradients is still exposed, at about 1 ms a layer, and so is the all-reduce that compares checksums.

XLA's own pipeliner peeled the loop over microbatches, and for Penzai's Llama left a module that its verifier rejected. A barrier now keeps it out of such a loop.

## Storing less

A value that meets its own maximum is stored, so that both readers see the same bits ([why](decisions.md)). We did not touch that analysis, whose exceptions have all been
broken by somebody. The emitter moves the *store* up to the nearest matmul, and rounds each step in between as written (`backends/repeats.py`). If its guess at what
is cheap is wrong, that costs time and never bits. `exp` is still stored, which is 0.08 s of the unfused step, because XLA's emitters need not approximate it alike.

## Why the target of 1.55 s is missed

| job, on H100s of 32 GB | floor, s | tuned JAX, s | ratio | collectives; groups; GB between machines | JAX's |
|---|--:|--:|--:|--:|--:|
| 18B decoder with no checkpoint, on 512 | 1.741 | 1.668 | 1.04 | 547; 3; 16.9 | 197; 1; 13.5 |
| 1B decoder on sequences of 8,192, on one | 0.552 | 0.540 | 1.02 |  |  |
| mixture of experts with no checkpoint, on 512 | 0.151 | 0.093 | 1.62 | 744; 13; 6.8 | 425; 4; 8.1 |
| MaxText's Llama 8B, on 512 | 0.712 | 0.686 | 1.04 | 499; 5; 6.4 | 133; 1; 5.9 |
| Transformers' Gemma 8B, on 512 | 0.804 | 0.741 | 1.08 | 504; 8; 8.2 | 133; 1; 6.3 |

The 18B step is 1.18 s of the model's matmuls, 0.115 s of attention, 0.19 s of recomputed matmuls, and 0.26 s of the rest. Of that, checksums are 0.06 s, and local sums and packing 0.05 s.
So with one microbatch, 32 GB cannot reach 1.55 s even if all of those were free. Every result that is still recomputed would save 7 ms for each GB.
The search at first left the residual out, at 1.765 s. After a build of 27.6 GB it aimed 3% under the cap, and the residual takes 4 GB. It now drops that margin if nothing else is gained (eb1b79f7),
which costs a second build of 20 s, and is certified at 31.6 GB.
Two microbatches recompute less, but pay for every transfer twice: 1.80 s and 1,101 collectives.

The mixture of experts misses by far. It fits as written, so its loop stacks every elementwise result, where the expert recomputes those. With its checkpoint it took 0.131 s.
On its mesh of three axes, a charge for groups that was 50 times as high still left 12 of them.

Gemma misses its 5% too. Of its 0.063 s over JAX, about 0.04 s are checksums, float32 sums and packing, which alone are over 5%. An estimated 0.02 s are the gradients of rows that
its padding mask might leave empty, which cuDNN cannot give. A `cond` could skip those, but the host would then wait in every layer, and only a GPU can say which costs more.

## Loops over microbatches, and joined matmuls

XLA needed 39 GB for plans of `dense-8b` and `lora-8b` that were estimated at 27 to 28. Its buffer assignment showed the layers' loops four times. The loop over microbatches was software-pipelined too,
so we emitted two of its iterations, and XLA peeled a trip. Turning XLA's pipeliner off gave 32.4 GB for `dense-8b`. Leaving that loop plain gave 29.1 and 26.2 GB, with the same predictions.
95c05e0d did so only if the inner loops have most of the work. The simpler rule that only the innermost loop is pipelined was kept.

XLA also joined each frozen weight of LoRA to its adapter, by a copy in every layer. With that turned off, `lora-8b`'s floor went from 2.77 to 2.68 s. The floors of the 18B, the 1B and Gemma
did not move, for Meshcut or for JAX. The other two rows were not estimated again.

## Compiling once

A deviceless compile cannot build cuDNN's kernels or size their workspace, so we did not try to ship machine code from the planner. A cache on each machine would leave a
spare to compile in the middle of a recovery. So the workers also pass the code through their coordination service, and every worker, the compiling one included,
loads the serialized form. The count of NaNs had an executable for each rank, and now takes its bounds as an argument.

With stand-ins, the tiny decoder on four workers came to its first step 1.2 to 1.6 s after a resume started its workers. It had taken 12.7 to 17.0 s.
Those are three runs each, not alternated, on four busy cores. No GPU has loaded such an executable.

Reading that path also showed three things. XLA shares autotuning among all processes, which would hang a lone compiler. Short of memory it repeats collectives, and we saw it
repeat a gather whose second result no checksum was certain to cover. Both are now off. And a worker threw away NCCL's log.

## What the floor does not see

- A checksum takes about eleven integer operations a word. For bfloat16 that is near an H100's limit at the speed of its memory.
- Deterministic kernels turn the embedding's gradient into a sort of 42 million elements, for JAX as for us. Sorts are not counted.
- XLA's model prices a matmul from bfloat16 to float32 far too high, so its scheduler takes one of them to hide any collective.
- Penzai's Llama was meant to be one of the two libraries' models. It computes in float32, so it cannot be set beside a peer in bfloat16, and MaxText took its place.
  Transformers' Gemma is no longer unseen: its module showed the transposes on `data=512`, and that its attention missed cuDNN. MaxText's showed that its attention was not fused.

## Two models that were not used in tuning

We chose MaxText's Qwen3 8B and Transformers' Flax OPT 6.7B before seeing a plan of either, wrote their peers, and changed nothing in Meshcut afterwards. Qwen3 normalises each head's queries and keys, and
has a vocabulary of 152,000. OPT has unrolled layers, biases, layer norms and learned positions. Both come from libraries whose other models we did tune on. These are estimates at 147b22a5, and the last three rows repeat earlier ones.

| job, on H100s of 32 GB | floor, s | matmuls; attention; the rest | tuned JAX, s | its parts | ratio | target |
|---|--:|--:|--:|--:|--:|---|
| OPT 6.7B, on 512 | 0.634 | 0.436; 0.062; 0.136 | 0.613 | 0.436; 0.079; 0.098 | 1.03 | met |
| Qwen3 8B, on 512 | 0.775 | 0.526; 0.089; 0.159 | 0.719 | 0.512; 0.089; 0.118 | 1.08 | **missed** |
| mixture of experts, on 512 | 0.124 | 0.055; 0.006; 0.063 | 0.090 | 0.055; 0.007; 0.028 | 1.38 | **missed** |
| 18B decoder, on 512 | 1.741 | 1.369; 0.115; 0.257 | 1.668 | 1.330; 0.148; 0.189 | 1.04 | 1.55 s: **missed** |
| 1B decoder on sequences of 8,192, on one | 0.552 | 0.305; 0.158; 0.089 | 0.540 | 0.287; 0.158; 0.094 | 1.02 | 0.55 s: met to two digits |

OPT's peer recomputes attention's forward pass, since a policy of names cannot keep cuDNN's statistics. If it did not, the ratio would be 1.06.

**What stops Qwen3.** Of its 56 ms over JAX, 14 are matmuls that it recomputes, and 41 are other kernels. The kernels that compute a checksum, with the float32 sums that are fused into them, take 39 ms,
which alone is 5.4% of JAX's step. So the target would need the checks off, or checksums computed inside NCCL's own kernels.

**What stops the mixture.** It now recomputes its elementwise results, which took it from 0.151 to 0.124 s. Of the 34 ms that remain, kernels with checksums take 14. Transposes take 15 in all, and stacking and slicing the loop's rows 8.
Its matmuls take only 55 ms, so the checksums alone are three times the allowed 5%.
