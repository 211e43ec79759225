# The interpreter of the PyTorch front end

**The problem.** A PyTorch step had to become a graph that the planner treats like one from JAX, with no silent difference from eager PyTorch.
A prototype showed that replaying ATen calls under a dispatch mode works. It needed 55 s to plan 135M parameters and 171 s for Llama 8B. It also narrowed
64-bit types in silence, ignored `autocast("cuda")`, and could not run `model.to(dtype)` or a branch on a constant.

All times are single runs on three cores of a machine that was busy with other work, so they are good to perhaps 20%.

## Decisions

| Question | Kept | Not kept, and why |
|---|---|---|
| What is a tensor? | Our own subclass, with a storage and no bytes. Shapes come from `FakeTensorMode` once for each distinct call, and views run PyTorch's own kernels. | `FakeTensor` everywhere: `model.to(dtype)` fails on it, and its rules run for every call. Plain tensors with no bytes (not built): one that outlived its trace would crash the process. |
| When does JAX see a call? | When a result is read. Calls are recorded as a graph of routines, each traced once for its signature. | At once, as in the prototype. Then initialisers are traced again for each step, and nothing can be computed for a branch on a constant. |
| What is a view? | A function of two geometries, the storage's and its own (`views.py`). | A chain of view operators, as in the prototype. Each needs an inverse for writes, and autograd calls `as_strided` for any write to a view, so the general case was needed anyway. |
| 64 bits | Real, with `jax.enable_x64` around only the routines that need it. Indices are narrowed after a range check. | Keeping int64 in 32 bits where an interval analysis allows (not built). Token ids are 8 bytes against a token's 8 kB of activations, so there was nothing to gain for the risk. |
| `.item()` | An object that is not a tensor, with Python's arithmetic and promotion. | A tensor with no dimensions: `int_tensor * item` would be float64. A subclass of `float`: `math.sqrt` would read its dummy value in silence. `SymFloat` (not built): it is tied to PyTorch's own symbolic shapes. |
| Errors at run time | Each becomes a boolean, and the job fails the step. | Filling with NaN, which cannot cover integers or scatters. |
| `autocast("cuda")` | CPU autocast, with kernels that follow CUDA's lists in place of the CPU's. | Plain CPU autocast, which leaves softmax, sums and layer norm in bfloat16. No GPU was at hand to compare with, so the lists are from PyTorch's header. |
| Attention | One operator of ours each way, which saves the softmax's weights as `jax.grad` would. | PyTorch's choice of kernel, which breaks attention up as soon as there is dropout. |
| A checkpoint's barrier | `remat_p` around the identity, on activations and the arriving gradient. | `lax.optimization_barrier`, which the importer takes for the user's own, and stores. |

## Making the graph as good as its twin's

`meshcut plan benchmarks/pytorch/llama.py --mesh data=64,model=8 --memory 32GB`, for the default target:

| Llama 8B | Operations | `DecideOnce` | Predicted step | Sent |
|---|--:|--:|--:|--:|
| The twin in JAX, with a scan | | | 5,285 s | 45 GB |
| First version | 25,847 | 10.1 s | 5,483 s, in 8 microbatches | 124 GB |
| No comparison in attention, known masks shown to Transformers, no widening for one rounding | 26,834 | 2.8 s | 5,278 s | 43 GB |
| Matmuls unflattened | 24,747 | 2.6 s | 5,169 s | 48 GB |
| No reshape of a scalar to itself, and the job's one counter for the optimizer | 16,315 | 1.7 s | 5,169 s | 48 GB |

The three changes of the third row were made together, so their own gains are not known. Reading the graph showed the first to be the cause of the microbatches.

- **A comparison is a decision.** To give zeros for a row that is all masked, attention tested `max == -inf` and `sum == 0`. The compiler never recomputes a decision, and
  so it kept the weights of every layer through its checkpoint. Two bounds do the same work.
- **Unflattening** had lost in the prototype, on predicted time. Here it wins, above all on a mesh that does not divide the batch. On 63x8 the flat graph, which
  one gets by leaving `unflattening.py` out of the interpreter, takes 5,485 s and sends 237 GB. Unflattened it takes 5,323 s and sends 74 GB, and the twin 5,335 s and 67 GB.
- **`is_compiling`** stops libraries looking at data, but it also made Transformers build a [batch, 1, length, length] mask with four gathers, and copy its keys for each head.
  It now may look at a mask that is known.

Llama 70B is predicted at 47,585 s against its twin's 46,869 s.

## What OpInfo and other tests found

The database found no error in an ordinary matmul, convolution or normalisation. These it did find, and each was a wrong guess of ours:

- XLA rewrites `x * convert(mask)` as a selection, which drops a NaN. A mask now goes through `uint8`.
- The gradient of a determinant expects the LU factors of the *transpose*, if the matrix is contiguous.
- `interpolate` takes its weights from PyTorch itself, by resampling an identity matrix. With antialiasing, PyTorch's kernel gave other weights for an image one element wide.
- `linspace` of integers truncates its ends first. JAX's `expm` was off by 3e-4 in float64 for a gradient's large block, so the series is our own.

Tests of our own and an independent review found the rest:

- `resize_` moved a storage with no bytes to the meta device, and later writes were lost.
- `data_ptr()` was 0 for every tensor, so all tensors looked tied.
- `(ids / 41).long()` gave 0 for 41, because XLA multiplies by the reciprocal.
- `f"{count}"` gave a placeholder that a step could compute with, and `2 ** -count` was truncated.
- A plain `jax.jit` cannot lower `argmax` or a draw that was traced under a local `enable_x64`. Our harness had lowered with it on, as the compiler does, and so missed that `meshcut check` did not.

The figures in `docs/pytorch-operators.md` are from two runs. The one with all samples took about 12 minutes in 12 processes, and its only wrong results were two of `bincount`'s dtype, which was then fixed and run alone.
float16 was not run.

One sweep built the models of four of Transformers' auto classes that a generic tiny configuration fits and eager PyTorch could run, and compared all gradients within 1e-3.
Of 246, 235 agreed. Five vision models differed in float32 and agreed in float64 with perturbed weights. One differed while its router was all zeros, which is a tie in `topk`. One had an empty weight, which the
script could not compare. FSMT, LED, Longformer and JetMoE need data in Python, and are refused.

## Speed, and tracing each layer once

| | Imports | Recording and `init` | The step's graph | Search and XLA | Whole command | Peak memory | Target |
|---|--:|--:|--:|--:|--:|--:|--:|
| 8B | 4 s | 9 s | 3 s | 29 s, for three builds | 45 s | 1.6 GB | 30 s |
| 70B | 4 s | 17 s | 6 s | 20 s, for one build | 47 s | 1.8 GB | 60 s |

SmolLM2-135M (`examples/pytorch/fine_tune.py` on four workers) plans in 23 s, against the prototype's 55 s. The twins take 31 s and 29 s. So 8B misses its target mostly in the search, which builds three plans to use up the memory cap. Its first plan is built after 26 s.

Each distinct *call* is translated once, and the profile of recording is flat: Python runs the step twice, and the optimizer is nearly half of it. Tracing each distinct *layer* once was not built. The design:

1. Keep running Python for every layer, since only that shows that two layers do the same. Do not cache by the module's class.
2. Find repeats on the recorded graph, before JAX sees it. Equal calls share one `Routine`, so this is a search for a period in a list of identities, and is far cheaper than `passes/rerolling`.
3. Emit each period as a `scan`, with the stacking primitives that rerolling uses for separate weights, and emit the optimizer's chain once for each shape of parameter.

That would remove most of emission, import, `Simplify` and `DecideOnce`, which are about 8 s of the 47 s for 70B and 4 s for 8B. It would leave recording, so it would not by itself bring 8B to 30 s.
