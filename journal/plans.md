# The plans, beside JAX's and an expert's

GB for one step on the worst device, from `benchmarks/plans.py` at commit 1c43b98 (JAX's at cc049fd). Nothing was run, so the full-size figures
are predictions. JAX's traffic is its "fair" count. `benchmarks/results/plans.json` has the exact bytes; it leaves out the
times, because that machine was at load 90.

| job | sent | limit | peak | JAX, same annotations | JAX, best expert style | by hand |
|---|--:|--:|--:|--:|--:|--:|
| full 64x8 | 76.5 | 110 | 29.4 | 12,541 | 108.7 | 98.7 |
| full 128x4 | 76.5 | 110 | 29.4 | 24,815 | 108.7 | 98.7 |
| full 256x2 | 76.5 | 96 | 29.4 | 49,610 | 94.7 | 98.7 |
| full 512x1 | 76.6 | 110 | 29.4 | 99,322 | 107.9 | 98.7 |
| full, no rules, `--devices 512` | 76.5 | 110 | 29.4 | | | 98.7 |
| full 64x8, unrolled | 76.4 | 110 | 29.1 | | | 98.7 |
| full on 4,096 devices | 33.0 | | 17.6 | | | |
| deep 64x8 | 0.191 | 0.291 | 0.065 | 10.1 | 0.291 | |
| small 4x4 | 0.154 | 0.210 | 0.190 | 0.810 | 0.210 | |
| `gqa_lm` | 95.2 | 192.8 | 30.9 | 12,507 | | 154.3 |
| `vit` | 44.3 | 76.0 | 24.1 | 4,913 | | 60.8 |
| `moe` | 6.8 | 11.0 | 15.5 | 2,909 | | 8.8 |
| `long_context` | 5.72 | 7.15 | 22.6 | 1,237 | | 5.72 |
| `recommender` | 0.034 | 0.100 | 0.73 | 0.92 | | 0.080 |

Every plan fits its cap and its limit. The [hand plans](../docs/internals/hand-plans.md) were written before the planner existed. We
expected to be held to 1.25 times them, and the planner matched one and beat the rest. They were too thrifty with memory:
JAX's best expert style needs 25.1 GB on CPUs and 13.7 on a TPU, and the planner spends what is left of the 32.

The plan without rules was 17% worse than the annotated one, though it is free to choose the same layouts: it split the MLP in the
backward pass and not in the forward one. Other kinds of fresh start did not help, and twice as many did. A job with no annotations now
gets twice as many, having no seeds, and this one sends **76.5 GB** (c77205c) for about a second more of search. That is one case, and the search is
still not exact at this size.

## The README's figures

`benchmarks/published_models.py` made them again with the compiler of 89faad7d, and then with those of 00f85a15 and 7c5ea0bd, on JAX 0.10.2. Every row fits 32 GB on 64x8. Only Hugging Face's
Llama 70B moved, from 27.6 and 2,630.3 GB, after the fixes for [products that tie](bugs/shifted_products_miss_a_tie.md). The row with `--microbatches 1` was last made at 9e2ad12c. JAX's own, the accelerators' and the script's other rows were not made again.

| GB for each device | held | sent |
|---|--:|--:|
| the decoder, with its checkpoint | 28.3 | 133.3 |
| without it | 27.5 | 564.2 |
| the same, with `--microbatches 1` | 28.3 | 121.2 |
| without it, unrolled | 27.4 | 575.7 |
| without it, with sequences of 32,768 | 27.5 | 1,007.0 |
| Hugging Face Llama 8B | 27.3 | 146.4 |
| Hugging Face Llama 70B | 27.7 | 2,702.8 |
| Hugging Face T5 | 31.4 | 466.1 |
| Hugging Face Whisper | 27.9 | 91.1 |
| MaxText 8B | 27.8 | 40.6 |
| MaxText 8B, flash attention | 27.5 | 42.5 |
| MaxText 8B, with sequences of 32,768 | 31.7 | 115.0 |
| MaxText 70B | 27.5 | 622.6 |
| MaxText Mixtral, dense | 26.4 | 75.8 |
| MaxText Mixtral, sparse | 23.1 | 331.8 |

## Time to plan

One run each from an empty cache, on a quiet 32-CPU AMD EPYC machine, at commit 4adb4fa. It includes building the executable.

| | measured | target | |
|---|--:|--:|---|
| "full" | 11.0 s | 20 s | met |
| 4,096 devices over 512 | 1.15 | 1.5 | met |
| the planning process | 1.7 GB | 4 GB | met |
| 48 layers unrolled | 90.9 s | 60 s | **missed** |

At that commit the unrolled plan also sent 1.11 times the scanned one. e7422ca brought it to 1.00. On the final code (9b2eab7)
one run on an idle 32-core Xeon took **48 s** and 1.5 GB, which meets the target; at load 90 it took 119 s. In an earlier profile, under load, the search was 28% of the time, and lowering and XLA's
compilation of some 40,000 instructions were half.

## What the budgets found

`tests/planner/test_regressions.py` holds 64 programs at 512 devices to plans written by hand. With the examples they found
four faults. Three gave right answers, so no comparison with one device would have shown them.

| symptom | cause | after |
|---|---|---|
| `long_context` sent 7.3 GB against 5.72 | in the gradient of a shift, devices whose share of a one-row piece was all padding still fetched a row | 5.72 GB |
| a contrastive loss sent 510 MB against 105 | from `P(("x", "y"))` to `P("y")`, a few owners did all the spreading | within budget |
| an argmax sent 13 sets of candidates | staged all-gathers, where two all-reduces will do | within budget |
| `constrain(x, P())` crashed | `P()` is falsy | works |

Two of our budgets were wrong instead. A 2-D FFT holds five blocks and not three: we had forgotten the transpose and the
kernel's own copy. And with no cap, the planner copied a stack of weights to save a few messages, which is its right; that
test now gives its memory budget as the cap.

On the final compiler, on a Xeon at a load of about 80, "full" took 13.5 s, 4,096 devices 0.96 times that, and the unrolled model 62 s.

## Naming code, and saying where the time goes

A rewrite used to be named by the file with most of its operations, which was a norm's or an einsum helper's. Each operation now keeps its
stack of model frames, and a rewrite names the innermost function that makes nine tenths of its operations and nine tenths of its heavy ones.
The first count alone would name a long norm, and the second an MLP. Hugging Face's Llama now reads `FlaxLlamaDecoderLayer`.

The report's utilization counts the step's own arithmetic once, without what checkpoints repeat, so recomputing cannot raise it. It is
against the target's sustained matmul rate, because a target has no other. The parts come from the timeline that ranks plans, and add up to it.
Dividing them takes 0.12 s for the 18B decoder.
