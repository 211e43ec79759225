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

## Wrong guesses

- Gradients were first matched to their forward matmul by the whole call stack. Under `jax.checkpoint` the two stacks differ, so each gradient counted in full. The line and the size are enough.
- "A matmul, an exponential and a matmul" also describes a layer with softplus, which gave the recommender three attentions. A softmax must also reduce its rows.
- Under `jax.grad`, `zeros.at[i].set(gates)` becomes a scatter into a *selection* between zeros.

## What it still overcounts

Whatever cannot be followed counts in full: a scan over experts or over blocks of attention, a mask that comes whole from the batch, and a custom gradient that is written on other lines.
Packed documents count as one long document, as they do in other trainers.
