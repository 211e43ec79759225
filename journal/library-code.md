# Running library code as it is published

## The problem

Jobs around Hugging Face's Flax models and MaxText failed in three ways that none of our own examples had shown.

- MaxText's 8B model was refused at 235 GB a device. On one device it still builds a `Mesh` and constrains its activations on
  it. We read `P(None, None, None)` as "replicate on all 512". With the constraints patched out, it fitted in 27.8 GB.
- Its flash attention and its sparse mixture of experts ended with exit code 2: a Pallas kernel had no rule, and `shard_map`
  was refused.
- Every line of a report named the one line of the job that calls the model.

## Constraints on one device

They are dropped, whatever they say. We considered keeping those that name an axis of Meshcut's mesh, such as `P("data")`.
But their `None`s would still bind, and those were resolved for a mesh on which nothing is split. One exception is needed.
A bare `PartitionSpec` is traced under the job's own mesh, and it binds even if that mesh has one device. Otherwise the
program's hash would depend on the mesh, and a run could not be resumed on a larger one.

Flax's metadata is read for the same reason in a weaker form than Flax gives it: a dimension that maps to no axis is left
open. Usual metadata, `(None, "model")`, would otherwise forbid splitting weights over the data axis, and a model that fits
without annotations would be refused because of annotations that its user never wrote.

## Kernels

The plan was to split the dimensions that block specs show to be independent. That was wrong in both directions.

**It is not safe.** A cumulative sum's block specs are those of an elementwise kernel. What links its steps is scratch memory.
So an axis also needs `vmap`, a `"parallel"` declaration, no scratch, or a proof that scratch is reset within the axis.

**It is not enough.** Megablox's grouped matmul finds its row tile by a lookup, `m_tile_ids[step]`, so its specs show only the
columns to be independent: 14 tiles or 4. Mixtral's 8M routed rows are 69 GB in bfloat16, and would be on every device. In the
weights' gradient the rows are summed over, and no output has them at all. The options were:

| Option | Why not, or why |
|---|---|
| Recognise megablox and use `ragged_dot` | It would no longer be a kernel on TPUs, and MaxText has its own fork. A fork with another epilogue would be silently wrong |
| Recognise its tables and compute them again for each device | The same risk, since it assumes what the tables mean |
| Run every step on every device, with zeros for blocks that it lacks | General, but each device would walk 16,000 steps to do the work of 32 |
| **Give each device a table of its steps** | The kernel sees its original program ids, so nothing is assumed about what it does with them |

Only the last was built; the others were rejected on paper. For a summed axis, a small abstract interpretation sorts the
kernel's equations into contributions (`acc += term`) and bookkeeping (zeroing and copying, under predicates that can be worked
out beforehand). A device runs its own steps and those with bookkeeping, and skips the contributions that are not its own. The
same proof splits a plain matmul kernel over `k`, and rejects a maximum, a decay, a non-zero start and a fused activation.

With it, MaxText's 8B model with flash attention needs 25.6 GB and sends 28.9 GB, as with plain attention. Sparse Mixtral needs
23.8 GB and sends 286 GB. That is five times the dense form's 56.5 GB, because each layer's experts are gathered onto every
device: an axis has one factor, the rows, so there is no expert parallelism through this kernel. The TPU compiler accepts the
rewritten megablox and splash kernels. They have not run on a TPU.

What went wrong on the way:

- A kernel traced in a `shard_map` remembers that mesh in every type, equation and even literal, and JAX refuses to run it under
  another. The native engine has no mesh in context and hid this. The importer now copies such jaxprs without their meshes.
- A `GridMapping` prints without its index maps, so two different kernels would have had one fingerprint and one cache entry.
- Loops over pieces call a rule's `lower` with rows that are not contiguous. The first version took its first block from the
  device's number, which is wrong there. It now asks `ShardInfo.index`, which such a loop refuses.
- Random strategies for megablox's test took 103 s, nearly all of it for the hundreds of scalar operations around the kernels.
  Splitting each kernel's factors in turn takes 8 s, and is sure to try them all.

Splash attention is split over its batch only. It declares its heads parallel, but keeps scratch in outputs that every head
overwrites, and a rule cannot see that nobody reads them.

## Source lines

The innermost frame outside a list of frameworks is blamed. Taking the innermost frame outside JAX would put every matmul
on one line of Flax. Penzai showed that the list needs subpackages: 86% of its traffic was blamed on one line of
`penzai/core/named_axes.py`, its wrapper of `vmap`.

## Batches

`batch(0)` costs 0.6 s for 4M tokens and 2 s for 1,024 images. A job can now declare `batch_shapes`. For the rest, we meant to
call `batch(0)` in a thread while `init` is traced, and did not: both are the user's code. If the batch seeds NumPy's global
generator while `init` draws a constant from it, the program differs from run to run, and identical results are a promise.

## Three more code bases

Penzai's Llama, RecurrentGemma and mamba2-jax were chosen for their differences: named axes, a recurrence with its own
checkpoints, and NNX with 64 unrolled layers. All three passed `check` and fitted without a change to the compiler, apart from
the source lines above. `benchmarks/published_models.py` has their figures. KerasHub was tried too, but its latest release did
not import with the latest Keras.
