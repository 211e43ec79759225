# The model's flops, and an honest utilisation

## The problem

In 0.2.0 a plan's floor was the time of the step's arithmetic *as Meshcut's own kernels run it*. On a GPU the attention loop is priced at 20 matmul flops for each of its own,
so the slower our kernel, the higher the floor and the better the plan looked. Llama 3 8B with 8,192 tokens on 64 H100s was reported "at 90% of the rate", where its flops need about 27% of that rate.
The floor also held sorts and random numbers, the masked half of attention that is not fused, the fifth matmul of attention's backward pass, idle experts, and the matmuls that dispatch tokens.
And the share was of the sustained rate (600 TFLOP/s), where every other trainer uses the vendor's peak (989).

## Options

| Option | Result |
|---|---|
| Price fused attention's flops as plain ones, and change nothing else | It mends the one example. But the floor still depends on the plan: the same model has other flops under `--as-written`, or with a soft cap. Not built. |
| Six flops for each weight and token | It needs to know what a token is, and which weights are embeddings, frozen or experts. It says nothing for a U-Net. Not built. |
| Let the job declare its flops | Nobody would, and the default would stay wrong. Not built. |
| **Count the matmuls of the traced step, each with the share that the model needs** | Chosen. It is a function of the program alone, so no kernel or rewrite can move it. |

The shares are found in the forward pass. A gradient's matmul takes the share of the forward one with the same line and size.

- **Recomputation:** value numbering, which the rematerialisation passes already have. It needs no marker from a front end, so both kinds of PyTorch's checkpoints count alike.
- **Visible keys:** evaluate the code before the softmax's exponential at 16,384 places, with scores of zero, and count the zeros. No spelling of a mask has to be recognised.
  What the batch decides is tried as 1, 0 and 2^20, and the largest share wins. With 1 alone, a model whose padding token is 1 would see nothing.
- **Active experts:** follow how sparse one-hots, scatters and thresholds are forwards, and what gates and gathers need backwards. Only choices by `top_k` or `argmax` make work unneeded.
  Otherwise a one-hot of the labels would excuse the last layer.

## Checks

Against hand formulas, as the count over the formula:

| Models | Ratio |
|---|--:|
| The large jobs: ten dense or long, three mixtures with a capacity and four dropless | 1.0000 to 1.0006 |
| The three with LoRA, whose formula leaves out the adapters | 1.004 to 1.013 |
| Ten spellings of attention, scanned and unrolled; five kinds of checkpoint; nine spellings of a mixture | within 1%, the tests' limit |
| Transformers' Llama, Mistral, Gemma 2, Mixtral and gpt-oss, and both kinds of checkpoint | within 1%, the tests' limit |

The count took 0.04 to 0.12 s for the large jobs. On 5,500 graphs from the fuzzers it raised no exception.

## The twenty large jobs

docs/figures.md still had the figures of 0.1.0, which priced attention at cuDNN's speed. These are the predictions of 0.2.0's planner with JAX 0.10.2, whose prices this change leaves alone.
**They are estimates, and nothing ran.** The utilisation is from the hand formula. Three jobs were planned at a time on four busy cores, so the waits are long.

| Job | H100s x GB | Step, s | Tokens/s a device | MFU | Over the flops at 750 TFLOP/s | Peak, GB | First figures, s | Certified, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| dense-8b | 64 x 32 | 12.10 | 2,708 | 14.1% | 5.4 | 29.7 | 31 | 115 |
| dense-14b | 16 x 80 | 12.58 | 2,605 | 23.4% | 3.2 | 71.5 | 23 | 101 |
| dense-27b | 256 x 32 | 13.55 | 1,210 | 21.1% | 3.6 | 25.0 | 57 | 282 |
| dense-72b | 512 x 80 | 38.13 | 430 | 19.9% | 3.8 | 69.8 | 41 | 102 |
| dense-70b | 512 x 80 | 74.72 | 439 | 19.9% | 3.8 | 74.7 | 49 | 143 |
| dense-70b-wide | 4,096 x 80 | 18.83 | 435 | 19.8% | 3.8 | 61.3 | 25 | 87 |
| dense-123b | 1,024 x 32 | 28.45 | 288 | 22.1% | 3.4 | 26.4 | 29 | 290 |
| long-8b | 256 x 80 | 67.48 | 243 | 3.6% | 20.9 | 62.8 | 12 | 79 |
| long-32b | 512 x 32 | 37.57 | 218 | 6.5% | 11.7 | 28.9 | 28 | 105 |
| long-70b | 1,024 x 80 | 90.77 | 90 | 6.2% | 12.3 | 63.9 | 21 | 87 |
| dropping-47b | 256 x 32 | 6.99 | 2,344 | 18.9% | 4.0 | 31.9 | 50 | 232 |
| dropping-30b | 128 x 80 | 6.43 | 2,550 | 6.0% | 12.7 | 77.1 | 32 | 120 |
| dropping-141b | 2,048 x 80 | 9.78 | 837 | 20.5% | 3.7 | 66.7 | 41 | 189 |
| dropless-30b | 64 x 80 | 4.86 | 3,373 | 7.9% | 9.6 | 68.0 | 35 | 273 |
| dropless-47b | 256 x 32 | 3.30 | 2,485 | 20.0% | 3.8 | 24.5 | 57 | 217 |
| dropless-141b | 512 x 80 | 9.28 | 882 | 21.6% | 3.5 | 52.9 | 46 | 236 |
| dropless-235b | 1,024 x 80 | 25.34 | 646 | 9.7% | 7.8 | 74.9 | 53 | 335 |
| lora-8b | 16 x 32 | 10.95 | 2,993 | 11.0% | 6.9 | 26.8 | 56 | 115 |
| lora-70b | 16 x 80 | 21.42 | 765 | 22.7% | 3.3 | 76.7 | 29 | 141 |
| lora-123b | 64 x 32 | 63.38 | 258 | 14.2% | 5.4 | 31.3 | 52 | 241 |

The dense models were given as 1.7 to 2.2 times their flops, and are at 3.2 to 21. The attention loop, at an assumed 30 TFLOP/s, is most of the difference.

## Wrong guesses

- Gradients were first matched to their forward matmul by the whole call stack. Under `jax.checkpoint` the two stacks differ, so each gradient counted in full. The line and the size are enough.
- "A matmul, an exponential and a matmul" also describes a layer with softplus, which gave the recommender three attentions. A softmax must also reduce its rows.
- Under `jax.grad`, `zeros.at[i].set(gates)` becomes a scatter into a *selection* between zeros.

## What it still overcounts

Whatever cannot be followed counts in full: a scan over experts or over blocks of attention, a mask that comes whole from the batch, and a custom gradient that is written on other lines.
Packed documents count as one long document, as they do in other trainers.
