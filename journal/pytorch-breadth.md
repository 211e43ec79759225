# Published PyTorch models, as users train them

**The problem.** Nine architectures were tested, and a sweep that was not kept had compared bare gradients. Nothing had tried images with text, PEFT beyond plain LoRA, or
the way in and out for more than a few models. `benchmarks/pytorch/sweep.py` now does. Its first run had 347 cases agree, 27 refused, 16 differ and one crash. Its last has 424 agree, seven more in float64,
14 refused and one differ. Cases were added between the two. The last figure joins a whole run with a rerun of the 15 cases that the last changes could affect.

## What it found

| Symptom | Cause | Change |
|---|---|---|
| Llava, Gemma 3 and PaliGemma were refused. | They count their image tokens with `torch._check`, which accepts only a real `bool`. | It is tested as the step runs. |
| Qwen-VL, Mistral 3, SmolVLM, Longformer, and BART's and T5's classifiers were refused. | They take sizes from the batch. | See below. |
| LoRA with `modules_to_save` and all prompt tuning could not even start. | `save_pretrained` reached traced tensors past our `state_dict`, and a failure to describe the export ended `train`. | Any traced tensor gets its twin. A model that cannot be described still trains. |
| LoHa and LoKr were refused. | `torch.rand(1) > 0.0` is false once in 2^24 draws. | A single draw counts as above zero. |

None of the 16 differences was traced to a wrong translation. They were ties in `topk`, routers that flip under bfloat16, weights that the library itself does not save, and networks that magnify rounding.
The sweep now gives eager PyTorch a stable `topk`, routes to all experts under autocast, compares an export with `save_pretrained`'s, and tries float64. Packed sequences were thought to be refused, and were not.
With `--mesh`, 29 chosen cases agree on six virtual devices.

## Sizes that come from the batch

| Option | Why not |
|---|---|
| Refuse, as for the user's own code | The remedy is to edit the line, which is Transformers'. |
| Patch each model | It never ends. Not built. |
| Make a leaf that is equal in the first batches a constant | A mask that happens to be all ones would end the run at its first padded batch, though nothing needed its value. Not built. |
| Fix only the value that Python asks for, and test it in each step | Chosen (`batch_layout.py`), for installed code only. For a mask, only its count is fixed. |
| Run the library's function in the batch loader | It would also cover Qwen-VL's `get_rope_index` with any padding, which is still refused. Not built. |

The cost is that a ninth batch can end a run that was accepted. It does so with a message, and never with a wrong answer.

`torch.cond` computes both branches. A plain `where` of the results would let a NaN of the other branch into the gradients, so the gradients that leave a branch are selected too. A real `lax.cond` would need the backward pass as a second one, and was not built.
An independent review found that a branch saw no `p.grad`, because it was shown a gated copy of `p`, so clipping was skipped in silence. A custom `autograd.Function` also went round the gate, and nested branches were refused. All three are mended.

## Whose rounding is it?

SmolLM2's losses leave eager PyTorch's by 2.2e-3 at step 18. `benchmarks/pytorch/rounding.py` gives relative errors against float64. The operators ran under plain `jax.jit`, and the gradients on four workers.

| | Meshcut | Eager float32 |
|---|--:|--:|
| Linear | 5.0e-7 | 3.1e-7 |
| RMS norm; SiLU; Adam's update | 1.4e-7; 6.1e-8; 1.6e-7 | 1.5e-7; 5.9e-8; 1.6e-7 |
| Attention | 4.3e-7 | 6.5e-7 |
| Log-softmax over the vocabulary | 8.8e-8 | 5.0e-6 |
| Norm of an array of the embedding's size | 4.3e-8 | 1.6e-3 |
| The model's first gradients, worst parameter | 4.4e-5 | 4.3e-4 |

**A wrong guess.** The first comparison had it the other way round, 5.3e-4 against 8.2e-5. Transformers casts the logits to float32 even in a model of float64, so that reference shared eager float32's error.
The float64 figures in [pytorch-job.md](pytorch-job.md) may have had the same flaw.

| Loss | Step 7 | Step 14 | Step 15 | Step 18 | Step 20 |
|---|--:|--:|--:|--:|--:|
| Float64 | 2.142416 | 0.781737 | 0.533593 | 0.325166 | 0.230199 |
| Meshcut, through a kill | 2.142416 | 0.781797 | 0.532873 | 0.326715 | 0.230402 |
| Eager float32 | 2.142417 | 0.781719 | 0.533804 | 0.324494 | 0.230177 |
| The same with other last bits in the weights, the farthest of three | 2.142417 | 0.781701 | 0.533994 | 0.323836 | 0.230130 |

So from step 15 on, eager PyTorch is not within 1e-4 of itself. Meshcut's losses are the closer to float64 for 11 steps, and end a little farther than the worst of those three. Its matmuls do round 1.6 times as much.
Reordering a batch's rows, which was tried first, moved the loss by only 1e-5, because it leaves each row's own rounding as it was.

On six real workers (`python -m tests.torch.on_workers`), the nine architectures' losses are within 1.6e-6 of eager PyTorch's over ten steps, and their tensors within 1.7e-5.

## The front end's time

A profile of Llama 8B has 4.1 s of imports, 7.4 s of recording and 3.8 s for the step's graph. The recording is flat: 2.0 s in the optimizer, 1.5 s backward, 1.4 s forward and 0.7 s in snapshots.
The layers' own forward and backward passes are under 3 s, so tracing each distinct layer once could save no more than that of the recording, and would have to assume that Python does the same in each. It was not built.

Three alternating runs on a busy machine took 13.3 to 15.4 core-seconds from the import to the step's jaxpr, and now take 11.9 to 13.3. Pausing the garbage collector during the import saves 0.6 s in all.
The rest is from three changes that were measured together: a log of calls that nothing read is gone, a chain of known values is compiled as one function, and one `FakeTensorMode` is reused.
A resume of SmolLM2 cannot reach 6 s while it imports and records, and its batch loader then imports PyTorch again.

With fused attention and the new search, in single runs on two cores of a busy machine, on 64x8 with 32 GB:

| | Predicted step | The twin's | Planning | Target | The planner's memory |
|---|--:|--:|--:|--:|--:|
| 8B | 4,550 s | 4,547 s | 39 s | 30 s | 1.6 GB |
| 70B | 45,254 s | 45,237 s | 48 s | 60 s | 2.0 GB |

Why 8B's earlier figure rose from 4,885 s to 5,169 s was not found out. With `--target h100` it is certified at 28.2 GB, and predicted at 1.12 s.

## One reader of objects

`own_code.py` now holds the one definition of the user's code, and `objects.py` the reading of closures, names, slots and wrappers. The three walks remain, because they stop in different places, and because
a fingerprint's order is part of a stored run's identity.
