# Fused attention from plain code

## The problem

A roofline over the compiled H100 module of the 18B decoder gave 3.00 s, against 1.80 s with cuDNN's attention written in the job. The
scores went through memory about a dozen times in each layer. On CPUs, loops over the scores took 1.3 s of a 4.5 s step with
sequences of 2,048. Users write attention in many ways, and the graph that we get is already differentiated.

## How to find it

Only the last option was built. The others were judged on paper.

| Option | Why it lost |
|---|---|
| Patch the libraries' functions | It misses plain code, which is the main job. |
| Match the forward pass before differentiation, and give it a custom rule | `jax.grad` runs inside the user's step, so we would have to patch JAX's differentiation. PyTorch's backward pass never goes through it. `--as-written` would need a second trace. |
| Match patterns in the differentiated graph | JAX alone has two gradients for a softmax, a hand-written one has a third with a term for the maximum, and transposes and casts may lie anywhere. |
| Test on random inputs only | It cannot see a clip at 1e6. |
| **A normal form, and then a random test** | |

Each matmul that reads an array of the scores' size is put into a sum of products of atoms (`algebra.py`), and compared with the four
formulas. The maximum cancels, and so does its gradient, with no case for either. Since each matmul is proved alone, a missing gradient
or one with another constant factor needs no case. The rows that a backward scan reads are treated as the forward body's own values (`index.py`).

The check was first meant to run the old code on shrunken arrays. That needs to know what each dimension means, which is the very analysis
that it should not share. So it computes single elements instead, by following indices back through the graph, and sums over a sample of each
dimension. It runs on the final graph, and its cost does not depend on the sizes. Three tests break the proof on purpose, and the check stops each.

Proof and check take 20 to 40 ms for a layer with its gradient. A Llama of 40 layers from PyTorch is rerolled and fused in 1.3 core-seconds.

## The operation

- **Masks are bounds for each query on a number for each key.** One form covers causal masks, windows, padding, packed documents and a device's
  share of split queries, and the kernel finds the blocks to skip. A static band is only a hint, for prices and for cuDNN's modes.
- **The residuals are a shift and a total, not a log-sum-exp.** Transformers fills with -3.4e38, and in a row that sees no key the sum rounds the total away.
- **A finite fill is honoured exactly** on CPUs and in the plain loop. For cuDNN the rival was a `cond` to the exact loop. It would put a read by the
  host into every layer, for scores below -9,800, so such a row gets a NaN instead. That costs one copy of the result, 2.7 ms of the 18B step's floor.
- **Causal queries are balanced by trading halves with the mirrored device.** Stripes would need an all-to-all of all the queries.
- **The keys are never split.** A ring would save the gathered keys, which are 67 MB a head, with the values, at 131,072 tokens.
- **cuDNN's padding mode is not used.** It needs proof that the padding is a suffix, which a mask from the batch does not give. Padding reaches cuDNN as a bias, beside the causal mode.
- **Keeping the result keeps the operands too.** `exp(recomputed scores - kept shift)` would combine two copies of one value (decisions.md).
- cuDNN's source shows that its deterministic backward kernel holds all scores in 16 bits before version 9.25. So long sequences go in blocks of 8,192.

## What it gains by itself

Median step in ms on two CPU workers, with no cap, on a busy machine. Fusing was switched off and on in turn, twice, with everything else the same.
The losses agree to five decimals.

| | not fused | fused |
|---|--:|--:|
| decoder "tiny" | 3.8, 5.4 | 2.8, 3.0 |
| two layers of "small", length 128 | 182, 157 | 172, 159 |
| the same, length 2,048 | 875, 985 | 697, 660 |
| ViT "tiny" | 3.7, 4.2 | 3.6, 4.5 |
| `gqa_lm` "tiny" | 4.3, 3.2 | 3.0, 3.2 |
| the plain loop (`--engine jax`): "tiny" | 42, 41 | 39, 44 |
| the same, length 128 | 308, 270 | 269, 305 |
| the same, length 2,048 | 1,695, 1,892 | 1,036, 978 |

Short sequences are within the noise, so the search does not weigh fusing. It is applied first.

These are estimates for H100s, where nothing has run. The 1B decoder on sequences of 8,192 has a floor of 0.55 s, where it had 1.70. An 8B decoder on 32
sequences of 131,072 over 256 devices is predicted to take 6.7 s, which is 2.1 times its arithmetic at 750 TFLOP/s. With only 2 such sequences it takes 0.90 s, and half of that is exposed communication.
The price leaves out what the loop around cuDNN costs for such lengths: a read by the host for each block, and the merging of the blocks' results.

## What went wrong

- A band's bounds were first computed from iotas. Rerolling took the four additions for four layers, and the recomputed attention was then no longer
  known to be a repeat: a pipeline's plan went from 3.22 to 3.59 s. With constants it is 3.14 s.
- The rules on copies did not know attention as a matmul, so rotary tables "met" in it, and keeping one activation kept five. Nothing fitted, and nothing was kept.
- The doctor's first check of the kernel reported an error of 0.0%. Its three masks shared one matmul, so nothing had been fused. A test now counts the fused operations.
- MaxText divides by the total after the second matmul, and its gradient sums over features. That needed one more identity, an exchange of the two sums.
- In bfloat16, adding -1e4 rounds a score away, so a row that sees no key gets equal weights. In float32 it does not. Such a bias is now multiplied by 2^16, which gives the same grid.
- Of the first 120 programs from `tests/fuzz/attention.py`, all were fused and two differed. Both added two huge masks to a row that saw no key and scaled afterwards. In one
  the written sum overflowed to NaN and ours did not. We put the other down to rounding at 1e9, without tracing it. The combination was at first taken out of the fuzzer. It is back, and such attention is left alone (below).
- Of 75 more, two differed. In one a gradient that is exactly zero came out as 1e-6. In the other `jax.jit` gave NaN for a hand-written softmax, and JAX without `jit` agreed with us.
- An independent review found four kinds that were fused wrongly, and that the random check had passed since its inputs are ordinary. The factor above was
  applied to a bias but not to a causal fill, so padded rows saw the future; now all get it. A window of 2^31 - 1 wrapped its bound, which now saturates.
  Two fills were merged although a bias could empty a row. And a log-sum-exp loses the total of a row at -1e9, so that form is left alone where rows may be empty.
- The same review found bfloat16 gradients of the queries and keys 40% to 63% off, against under 1% as written, for heads with a sink or with a common
  offset in their keys and values. Each row's mean comes from the rounded result, so its scores' gradients no longer sum to zero. The remedies are weighed below.
  Those inputs were constructed. On SmolLM2's real activations the queries' gradient was at most 0.9% off, against 0.3%.

## Forty near misses, written blind

An independent review wrote [forty near misses and ten true attentions](../tests/passes/near_misses.py) from the manual alone, before it had read the pass or its tests.
Each ran through `meshcut.jit` on two devices with the CPU kernel, once with its gradients and once without, against `jax.jit`. This is the first result, and the pass was not changed for it.

| | fused wrongly | fused, with the right answer | left alone |
|---|--:|--:|--:|
| 40 near misses, with gradients | **0** | 12 | 28 |
| the same, forward only | **0** | 17 | 23 |
| 10 true ones, either way | **0** | 10 | 0 |

The near misses that were fused are those that the operation can express, such as a fill of zero or positions that wrap around. None was off by more than 4e-6 of its largest element.
Five more are plain attention until their gradient is taken. One that was left alone was 3.6% from `jax.jit`, over the review's limit of 3%. It rounds bfloat16 weights to 8 bits, and
its result equals that of JAX without `jit` exactly. All the sequences have 16 tokens, so the set tests the proof, and not how the kernel skips blocks.

## One rule for masks and biases

The review then found that `scores + alibi + (pad * 1e9 - 1e9)` lost ALiBi altogether, because the pass took every sum apart and added the terms again.
Like most earlier finds, it came from treating floats as real numbers beside -1e9. A narrower fix, to split only sums that hold a mask, passed those cases but still reordered additions.

Now the fused operation makes the code's own additions in the code's order: one bias, and one mask before or after it. The kernels gained the order "added mask, then bias" for that.
A step is split, joined or moved past a scale only if it adds zero or minus infinity, is known to be small, or touches only keys whose weight is zero. A power of two may also pass one addition.
Likewise a difference of positions becomes a range only if it cannot wrap. One emulation remains, which is the factor for 16-bit rounding above.

The cost is that two biases added one by one are no longer fused. Transformers' eager Llama, GPT-2, BLOOM, Falcon, MPT, GPT-J, CodeGen, GPT-Neo, OPT and BERT stay fused with padding, with and without autocast.

## Remedies for the 16-bit gradients

These are errors of dq / dk in percent, in a NumPy model of the kernel's roundings, for one causal head of 256 by 64. Let r be the sum of a row's gradients of the scores, which should be zero.
The costs are estimates, from counting matmuls against the kernel's seven.

| | a sink | offset in v | offset in k and v | offset in v, large hidden keys | cost |
|---|--:|--:|--:|--:|---|
| as it is | 52 / 31 | 1.3 / 1.1 | 68 / 1.1 | 1.3 / 1.1 | |
| a first sweep for the means | 0.2 / 0.1 | 0.2 / 0.2 | 2.0 / 0.2 | 0.2 / 0.2 | 29% |
| take r times the row's weighted key from dq | 0.1 / 31 | 0.2 / 1.1 | 0.2 / 1.1 | 0.2 / 1.1 | 14% |
| take r from the heaviest key | 0.3 / 0.2 | 5.2 / 5.2 | 5.1 / 5.0 | 4.2 / 4.1 | no matmul |
| that key takes its share, and the mean key the rest | 0.1 / 0.1 | 0.9 / 0.8 | 0.9 / 0.8 | 307 / 0.8 | no matmul |
| keep a float32 result, divided by the total of the rounded weights | 0.2 / 0.2 | 0.2 / 0.2 | 2.7 / 0.2 | 0.2 / 0.2 | no matmul, but four more bytes kept for each element of the result |

Each cheap correction makes another input worse. We had meant to build the float32 result, and built the first sweep instead. The float32 result changes the graph, so stored plans
would no longer apply. It also costs memory in every 16-bit plan, on GPUs too, where cuDNN cannot use it. The sweep changes only the two kernels, and is a little more exact.

| Measured in the CPU kernel, dq / dk in percent | sharp scores | a sink | offset in k | offset in k and v |
|---|--:|--:|--:|--:|
| before | 0.6 / 0.5 | 40 / 48 | 3.6 / 0.2 | 63 / 1.1 |
| with the sweep | 0.2 / 0.2 | 0.3 / 0.2 | 2.1 / 0.2 | 2.1 / 0.2 |
| `jax.nn`, which keeps the scores' gradients in float32 | 0.2 / 0.2 | 0.2 / 0.2 | 0.2 / 0.2 | 0.8 / 0.8 |

What is left comes from rounding the scores' gradients for their matmuls. The sweep adds two matmuls to seven, in 16 bits only.
In three pairs on a busy core, the kernel's two passes together took 1.03, 1.25 and 1.30 times as long at a length of 2,048, and 1.22 to 1.26 times at 128.

**cuDNN is not cured.** It takes the result in 16 bits and derives the means itself. A correction needs each row's r, which only a second backward call or our own loop could give.
That would add an estimated 70% to attention's time, or lose cuDNN altogether, to differ from what every model that was trained with FlashAttention has had. So the manual stated it as a limit. That broke the first promise, and [plain code no longer gets cuDNN](bugs/k06_cudnn_rounds_plain_attention.md).

## The gates, run again

At 147b22a5 the 156 tests of `tests/passes/test_attention.py`, `tests/torch/test_attention.py` and the near misses pass. They fuse the unchanged attention of Flax's linen and NNX, Equinox, `jax.nn` and Transformers.
That of [two models which the pass had never seen](gpu-module.md#two-models-that-were-not-used-in-tuning) reached cuDNN at the first try.

## Sinks, caps, two products and switched masks

Of Transformers' newer models, gpt-oss and Gemma 2 were not fused at all. Packed documents and Llama 4's chunks were, but with a mask of all pairs, which no fast kernel takes.

| Case | What we did | What we did not |
|---|---|---|
| A sink as a column | Before matching, the softmax is respelled on the scores and the column apart, in both passes. It then equals the spelling with a term in the total. | Layouts with one more key than the values have. Every move would have needed that case. |
| A sink in the total | Only a single term can be divided by. So the total is an atom `Z`, and the sink's exponential is read as `Z - sum(X)`. A gradient through the maximum then cancels as before. | Scaling the rounded result by `sigmoid(lse - sink)` outside the kernel. It rounds twice, and needs a gradient for the log-sum-exp. |
| The sink's gradient | It is minus the sink's weight times `dout . out`, in plain operations. Nothing cancels there, so the rounded result will do. | A fourth result of the backward primitive, in three kernels. |
| A cap | The tanh is an atom, and the scores' gradient must have its slope. | The GPU's own tanh. Its 11 bits, times a cap of 50, would move a weight by 2%. |
| Two products | They become one over joined features, and the gradients are sliced and summed. | With grouped heads as well, the numerical check samples the two sums differently, and so refuses. |
| A flag that chooses a mask | A test may hold *unless* another does that is the same for all keys. Its range is then opened at run time. | Evaluating the mask for each layer when compiling, which fails for a flag from the batch. |
| Packed documents | We had guessed that the documents' numbers were the obstacle. But Transformers also compares the 64-bit *positions*, through gathers that change nothing. The gathers are dropped, and bounds show that the integers fit in 32 bits. | Ranks in place of positions, which need a sort in every layer. |

`python -m tests.fuzz.attention 1000 COUNT` draws these. Of 280 programs, 220 were fused and none gave another result. In a few, plain `jax.jit` itself gave NaN, where its eager run agreed with the fused code.

On one CPU worker, four scanned layers with a cap, sinks, documents and alternating windows on 2,048 tokens took 179, 186 and 227 ms a step in 0.2 GB. With `--as-written` they took 1.05 to 1.1 s in 1.5 GB.
The runs alternated, on a busy machine.
