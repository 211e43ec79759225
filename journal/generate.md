# `generate` as one step in a loop

## The problem

Transformers' `generate` was recorded token by token. For SmolLM2-135M, 32 tokens took 142 s to compile, and 256 never finished. A stop token was refused, since it
ends a Python loop on data. And `generate` tests whether the mask is all ones, which bound later calls to the padding of the first.

## The design

`tracing/loops.py` binds the carried tensors to placeholders, runs the body once, and cuts what the placeholders feed out of the recording. `tracing/generation.py` puts that in place of
`GenerationMixin._sample`, so Transformers still reads the arguments and builds the processors.

One step stands for all only under conditions, and each is declared or compared:

| Condition | How it is held |
|---|---|
| The model computes the same on a cache of fixed length | It declares `_can_compile_fullgraph`. Falcon with ALiBi declares that and then fails, which counts as an obstacle too. |
| `prepare_inputs_for_generation` does not read the sequences' length | It is called with three lengths, and the recordings of its results are compared. |
| No variable changes from token to token | A snapshot of the model, the cache, the hooks and the generators. |
| No tensor is written that is not carried | Every write in the body is checked. What the prefill writes is carried, such as LongRoPE's frequencies. |
| Processors do not see a frozen length | A list, by exact class. Five that depend on the length alone are run at a length at which they act, and selected by a tensor. |

A call that breaks one is undone. It is recorded token by token, as before, if its length is fixed, and is refused otherwise.

## What lost

- **Calling the model directly, through the public `custom_generate`,** was the first prototype. It skipped `prepare_inputs_for_generation`, where PEFT's prompt tuning lives, so by reading it would have dropped the prompt silently. It also had to hide the mask from `generate`, and redo all that is derived from it.
- **Cutting the loop by the order of recording.** A rerun's memo gives old values to new calls and merges equal ones. So the cut goes by dependence, in a canonical order.
- **Folding the trip into the step's key.** After `torch.manual_seed` a draw ignores that key, and every token would have had the same noise. The trip is folded into each draw.
- **Trusting the snapshot to find written tensors.** When the cache's layer became a class of Meshcut's own, the snapshot no longer looked into it, the cache was not carried, and the tokens were wrong. The tests showed that. Hence the check of every write.
- **A fixed width, with a warning,** was the first design. A loss over the padding then differed from eager's, which is a wrong answer.

## The width

Eager's result ends with its longest row, and a compiled function's shapes are fixed.

| Option | Why not, or why |
|---|---|
| Cut a result that `run.call` returns as it is | It mends nothing that is computed from the result or from its shape. |
| A dynamic dimension, masked in every reduction, as in XLA | Python takes `size(1)` as a number, and `arange` of that is no longer dynamic. |
| Compile the whole function again for each width | Each width costs the loop's compilation and a second generation. |
| Pause the function, and run it again with the answer (chosen, `pauses.py`) | The rest sees eager's shapes by construction. If it reads no state it needs no workers. Otherwise only the rest is compiled for each width. |

A step cannot pause, so there the user declares the padding with `meshcut.torch.generate`, which pads in eager PyTorch too. None of the first three was built.

## What was compared

Greedy tokens equal eager PyTorch's, with left padding and without, on two-layer models of 19 architectures: Llama (also with LoRA), GPT-2, Gemma 2 and 3, Qwen3-MoE, Qwen3.5, LFM2, Phi-3, Mistral, OPT, BLOOM,
GPT-NeoX, GPT-J, GPT-BigCode, DeepSeek-V3, gpt-oss, Llama 4, OLMo 2 and SmolLM3. Six of them are in `tests/torch/test_generate.py`. MPT, Mamba and Falcon with ALiBi do not get the loop. No model with images was tried.

## Speed

The first figures, on a Xeon, were 0.53 to 0.56 of eager PyTorch's time, and 0.80 where the limit is eight times what the rows need. The aim was a half, and it was missed.
Reading the weights would allow 0.18 to 0.22. None of this was measured on a quiet machine. In the last case the workers spend about 40% of their time in matmuls, 24% in bounding the scores, and 12% in attention itself.

[The present ones](../docs/figures.md#generate) are 0.31, but on another processor, where eager PyTorch was slower. So they do not show how much of that is a gain. A limit far above the need was not timed again.

A GRPO script with a stop token and 1,024 new tokens ran on a two-layer model. Its metrics agreed with eager PyTorch's on the same batches, and it had the same digest after `kill -9` and a resume.

Each change by itself, on a machine with twice as many busy threads as cores, so these are rough:

| Change | Before | After |
|---|--:|--:|
| A barrier after `top_k` (9395fe0e), **since taken out**, because it crashed XLA where ranked candidates are merged. XLA merged the slice of the k-th value into its pattern, and sorted the whole row. Four rows of 49,152 | 67 ms | 0.9 ms |
| In its place, a `reduce_precision` of the values that rounds nothing. XLA does not see through that | 60 ms | 2.6 ms |
| Drawing a block, and then a token in it. The noise alone took 2.6 ms | 49,152 draws a row | 448 |
| Storing the cache by position. It was transposed whole for each token | 29% of the profile in XLA's code | No copy in the loop's HLO |
| A kernel for up to 16 rows, which reads the weights in order and transposes in registers. It gives the same bits. 17 rows take the old one | 4.5 GB/s (17 rows) | 5.9 (16 rows), 8.8 (4 rows), of 9.9 |
| No rerolling inside the loop, which stacked all weights for each token. From the prototype | 91 ms | 77 ms |

## What is left

- **One row on a worker.** XLA's multiply and sum reads the weights at 1.0 GB/s, where PyTorch reads 9.8. [The cause was a transpose, and the kernel takes such products now](matmul-tuning.md#one-row).
- **Attention reads the whole cache for each token,** written or not, to bound the scores before it skips masked blocks. Carrying that bound would save the read.
- **Each call runs its Python again,** which takes 1.2 s for 30 layers, or 9 ms of each token above. Half of that is the two snapshots.
- **Top-p sorts the vocabulary,** which took about 10 ms for four rows. After top-k it could sort k values, if it dealt with ties at the k-th.
- Rows that have stopped are computed until the last one stops, and the prompts of a group are each prefilled.

## A wrong penalty

An independent test got other greedy tokens than eager PyTorch's from `inputs_embeds`, a left-padded mask and `repetition_penalty`. The loop's sequences have their full width from the start, and the columns that were
still empty held the latest token, on the ground that a token is penalised once however often it occurs. But Transformers ignores as many columns as the mask has padding, and without `input_ids` those are new tokens.
So the latest token was ignored in its own column, and penalised in the empty ones. A refusal covered the same fault where that number is an `int`.

A second refusal, for a tensor, would have added a case. The empty columns now hold a spare token, whose score is appended before the processor and dropped after it. That assumes nothing about the processor, and the first refusal is gone.

`max_new_tokens` as an argument of the called function failed with JAX's `TypeError`. It is now read as a library reads any size from a batch, so each value gets its own recording.

## Whole scripts, against eager PyTorch

Each ran on two workers, the chat example on four. The small model has two layers and SmolLM2's vocabulary. A kill was `kill -9` of the command, its services and its workers, some steps after a commit.

| Script | Model | Largest relative difference from eager PyTorch | A kill and a resume | The export |
|---|---|--:|---|---|
| A chat fine-tune with a shuffled `DataLoader`, 20 steps of five widths | small | 1e-6 in the loss | the same digest | generates |
| | 135M | 6e-5 | not run | generates |
| TRL's script with LoRA and packing, 10 steps | small | 2e-7 | the same digest | generates |
| | 135M | 1e-6 | not run | generates |
| GRPO with a stop token: 8 rounds with a limit of 1,024 tokens, of which the longest row took 81 | small | 2e-6 in the metrics | the same digest | |
| The same, 3 rounds with a limit of 64 | 135M | 4e-5 | not run | |
| `examples/pytorch/chat.py`, 60 steps | 135M | not compared; the loss fell from 4.02 to 0.21 | not run | generates |
| `examples/pytorch/grpo.py`, 20 rounds | 135M | not compared | not run | |
