# An independent review of the compiler

After the work in [decisions.md](decisions.md), somebody who had not written it attacked the compiler with new programs. For
each finding we asked what its class is, and why the [model fuzzer](model-fuzzer.md) had not drawn it.

## A ranking need not be a sort

Copies of a token tie on one device, so a scatter-add whose rows are later ranked must add in order (`passes/ties.py`). We knew a
ranking by its operation: `top_k`, `argmax` or `sort`. But `z >= sort(z)[-k]` and `z[:, None] > z` rank as well, and gave other
integers than one device.

Listing more patterns would have left the next one out. Ordering every scatter-add before any comparison would cost each mixture of
experts a split, for the sake of a ReLU. So a decision now ranks a dimension if two paths through its cone line that dimension up
differently. That also covers `jnp.diff`, `searchsorted`, `cummax` and distances, which nobody had reported.

The fuzzer's tokens were all different, so no two rows ever tied. Its block `rank_equal_sums` now gives two rows the same terms. Our
first version of it passed on the old code, and the second fails there only on some meshes: the planner must choose the bad split.

## A tie can matter without a comparison

`sqrt(e - e.min())` is 0 for the best example. With microbatches, the minimum came from one pass and `e` from the next, and half of
the gradients were NaN, with no flag and no test mode. We had defined danger as a result that *jumps*, and an infinite slope is as bad.

Protecting every square root, logarithm and division would put each norm and softmax into a cone. So such an operation counts as a
decision only if a cancellation reaches it ([decisions.md](decisions.md)). A test holds that no softmax does, and no example's plan changed.

Our first repair knew a cancellation only as `a - b` or `a / b` of two views of one array, and the review had four other spellings within
minutes: `exp((min - e) / 1e-8)`, `log(e) - log(min)`, `1 / min - 1 / e` and `e + max(-e)`. Now any of the four basic operations cancels if it joins
functions of an array and of an element picked from it, and a large or unknown factor magnifies as a singularity does, also in `softmax(e / 1e-8)`, where it comes first. The review suggested
storing every small array whose extreme crosses passes. But `check` runs at a size where every array is small, so it would no longer test what runs.
We took the idea by rank instead: a cancellation in a vector, such as one number for each example, is always protected.

The fuzzer's blocks had been written from the same definition as the analysis, so they shared its blind spot. It now draws
`distance_from_the_best`, as a block and as a loss.

## Smaller findings

- With microbatches, two passes kept different carries of one `while`, and the repair of decisions paired their results by position. One
  accumulator silently became another. A copy's origin now includes which carries it has. The fuzzer's only `while` had one carry,
  and it now draws the loss `iterated`, whose loop has two that different passes need.
- Stages refused a decision that does not depend on the batch, such as stochastic depth, and `meshcut.jit` could take the weights for the batch.
- A cached plan named the lines of the job that had filled the cache. The key rightly ignores them, so a hit now words its rewrites afresh.
  No other field of a bundle holds a line. The fuzzer has one source file, so it could not see this; `tests/compiler/test_driver.py` has two.
- With `jax_use_shardy_partitioner` off, the older partitioner rejected our program. That setting is now fixed while we compile. The sweep
  of settings had changed it, but only for a function without rewrites.

## `meshcut.jit` against `jax.jit`

A second review compared the two as a caller sees them. Our own test had compared their signatures and attributes, and the fuzzer their
values, so neither looked at what happens to the *arrays*. `tests/api/test_jit_like_jax.py` now runs each such observation under both.

| Finding | Cause, and the repair |
|---|---|
| A donated argument that is never read was deleted, and `f(a, a)` crashed the process | We always passed `keep_unused=True`. JAX now prunes such arguments as it does its own |
| Under `jax.grad`, `x /= 255` overwrote the caller's NumPy batch, and `~True` was -2 | We called the function directly. It now goes through a plain `jax.jit`, which makes tracers |
| With no mesh, results were committed to the first device | Any concrete mesh commits. Dropping the `shard_map` failed, since the code needs its axis, so it gets an abstract mesh |
| `out_shardings` on a second mesh was read on the first | Only the spec was kept. The planner now leaves such a leaf open, and XLA converts it |

## A refusal that a flag could cure

A step was refused under 350 kB, and needed 303 with `microbatches=12`. The search stops doubling the microbatches when one doubling saves
nothing, and its last resort built the most microbatches with no recomputation. A near miss now ends with the search that the flag would start.

## Tiles that saved nothing

Attention whose query is also its value was refused with 1.2 GB, and fits in 126 MB. A tiling spread breadth first, so it reached the second use
of the query before the scores did, and tiled them along their other dimension. Around a temporary, the largest arrays now go first.

A mask that all heads share, as in Flax's default attention dropout, stayed outside their loop: 293 MB, against 57 with
`broadcast_dropout=False`. And the cap that a refusal suggested could itself be refused. [refusals.md](refusals.md) has both cures.

## The third review

| Fault | Cure |
|---|---|
| With microbatches, a group of one example, or a median, did not cancel: a gradient 300 times too large, or NaN. | [decisions.md](decisions.md) |
| The same, with a huge temperature for each column. | Any factor that is broadcast may magnify, and not only a scalar. |
| Static keywords reached the function in another order than under `jax.jit`. | All keywords are sorted. |
| The bits for host arrays depended on whether an earlier call had a sharded argument. | A plan for a sharded argument serves no unsharded one. |
| Workers of `meshcut.jit` held 511 MB where the plan said 303. | `process_bytes` counts the messages. `peak_bytes` and the cap still do not: blocks should travel through shared memory. |

These last fixes have not been attacked.

## The fourth review

It ran about 140 cases against the new rule for copies, and found no broken bound and no crash.

| Fault | Cure |
|---|---|
| Four wrong gradients under microbatches: a single product that XLA fused in one copy, two steep softmaxes, and a residual that cancelled. | The exceptions behind them are gone ([decisions.md](decisions.md)). |
| With a mesh axis of size 1, an earlier call changed a later call's bits. | Such an axis no longer chooses the dimension of the microbatches. |
| A larger cap was refused than one that fitted, and two kinds of advice failed when followed. | [refusals.md](refusals.md) |
| A small CLIP took 655 s of processor time to refuse, and a larger one had no answer after 390 s. | Not cured. The first now takes 209 s. |

## The fifth review

It ran about 100 cases, and found two NaN gradients that needed no flag, a crash, and batch norms that had come to need ten times the memory.

| Fault | Cure |
|---|---|
| A custom backward pass scaled its saved input again, as flash attention's does. | What a backward pass feeds to a nonlinear function counts as an activation. |
| A softmax was made steep by its weights and a square. | A power after the matmul counts as steep. Huge weights alone are still not seen. |
| A function with no results divided by zero under a cap. | Guarded. |
| Batch norms no longer fitted. | Their exception is back, narrower ([decisions.md](decisions.md)). |

Both wrong answers came from the exceptions that remain, so the rule for copies is still not closed by construction. The next step is to time the main job without the one for a softmax,
whose predicted cost is 0.16%, and to remove it. These last fixes have not been attacked.
