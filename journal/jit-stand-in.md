# `meshcut.jit` as a stand-in for `jax.jit`

**The problem.** `meshcut.jit` copied whole arrays through NumPy to CPU workers. A researcher with a working loop on accelerators
could not try Meshcut without rewriting it as a job. A prototype had shown that the per-device program runs as a `shard_map`
under the user's own `jax.jit`.

## Who dispatches

The options were weighed by reading JAX. Only the third was built.

1. **Plan while an outer `jax.jit` traces.** This needs no private name. But a tracer does not show how its array is sharded, and
   `jax.jit` does not trace again when that changes, so a loop that gives no `in_shardings` would lose its annotations. The results'
   shardings would have to be fixed before their shapes are known. The module could not be edited, and the barrier after each
   dynamic slice is such an edit. And the executable that was measured against the cap would not be the one that runs.
2. **Look the call up in Python,** and then call a compiled function. That flattens every call's arguments twice.
3. **Use `jax.jit`'s C++ dispatcher with our own handler for misses.** It already keys on shapes, shardings and static values. The
   handler plans, compiles ahead of time, and hands back the shortcut that JAX's own `Compiled` uses.

The third costs two small functions in `jax_compat.py`, whose private names are the same in JAX 0.10.2 and 0.12.2. `benchmarks/dispatch.py`
alternates 200 rounds. These are the ranges over three runs, on a very busy machine:

| devices | arrays | `jax.jit`, µs | with a `__call__` method, ratio of medians | now |
|--:|--:|--:|--:|--:|
| 1 | 1 | 4.4 to 7.0 | 1.08 to 1.12 | 1.01 to 1.03 |
| 8 | 1 | 278 to 327 | 1.01 to 1.02 | 0.98 to 1.00 |
| 8 | 30 | 828 to 1,290 | 0.97 to 0.99 | 0.97 to 1.03 |
| 8 | 300 | 5,244 to 6,681 | 0.95 to 1.00 | 0.97 to 1.00 |

We had assumed that one forwarding method would be free. It cost half a microsecond, which missed the goal of 10% for the smallest
call. `__call__` is now a property that returns the dispatcher, so no Python runs. The rows for 8 devices differ only by noise.

## Arguments that JAX can hold

The planner uses halves of axes and uneven blocks, and a `NamedSharding` on the user's mesh can express neither. We could have
returned arrays on a finer mesh, but Orbax and the user's own assertions expect theirs. So if any dimension is open, the function is
planned once without building, each argument and result is rounded to whole axes that divide it, and it is planned again. That
doubles the solver's time. It also fixes those shardings at the first memory budget.

## Which results are state

A job declares its state, and a plain function does not. If a result is left free, the planner likes to return it scattered, and the
next call then needs another plan. Matching by shape alone, as donation does, goes wrong in two ways that now have tests:

- `x @ w` with square operands was going to be moved to `x`'s sharding. So a lone array that is not donated is matched only if an
  elementwise path leads from it to the result.
- Our first version also matched the tuple of all the arguments, which tied `(params, momentum)` to a returned `(momentum, params)`.
  Now the order of arguments is no evidence. A result that is an update of fewer arguments chooses first.

That version also scored every pair of like arrays, which took 28 s for the 1,681 arrays of a model and its Adam state. Matching
the largest containers first, and only then what is left, takes under a second.

## Agreement between processes

One process could plan and send its plan to the rest. But they must compare programs anyway, and all would wait for that one. So each
plans, and they compare twice through the key-value store: the traced program before planning, and the plan after. The first
comparison gives the useful message, and it precedes the GPU autotuner, which waits for all processes. A process that raises publishes its
error, so that the others do not wait for a timeout.

## What we checked

The fuzzer's `stand_in` mode shuffles the devices, donates some arguments, starts others in shardings of their own, and calls twice.
The first 1,000 programs all passed. We had expected trouble with typed keys in the dispatcher's shortcut, and with meshes whose axes
are explicit, and met neither.

On a mesh of described H100s, and of TPU v4 chips, a test compiles it with those compilers and caps it at half of what it would take.

## One word in real trainers

An independent review changed the word in four public trainers, and two failed before any planning: on `backend=None`,
`compile(compiler_options=None)` and `_cache_size()`. Adding those three would have mended those two trainers. Instead a test now walks
the signature of `jax.jit` and the attributes of its four stages, on every supported release, so the next addition to JAX fails in CI.
Our stages had also described the flat leaves that the executable takes, and not the caller's pytrees, in `args_info` and `in_tree`.

- **Options at `compile`.** Passing them to XLA would have been simplest, but the plan's memory is known only under the options
  with which it was compiled. So the same trace is planned again.
- **`nnx.jit`.** It calls `jax.jit` itself, and a jitted function inside it is inlined. We could have rebuilt it from `nnx.split` and
  `nnx.merge`, but would then have to follow its rules for aliases, prefixes and updates. `meshcut.nnx_jit` lets
  Flax's own code run, and swaps the one call, for one thread, while the function is wrapped. It fails loudly if Flax stops making that call.
- **Explicit axes.** Above we say that they gave no trouble. They did, for arrays that a function closes over, whose types name the mesh.
  Tracing under the caller's mesh would turn every `with_sharding_constraint` into an assertion. So while Meshcut traces, such an array
  has the type that it would have on one device.
- **Planning at every call.** A plan was reused only if no argument had to move. An argument on the same devices in another order always
  has to. The test is now whether planning again could give anything else, whatever the reason for the move.

MaxText 0.2.7's own trainer, with the word changed in `jit_train_step`, ran a small model for five steps on four CPU devices with FSDP and
tensor parallelism, under JAX 0.12.0.1. Three losses equalled JAX's in every bit, and two differed by about 1e-7 of their value.

## Threads, interrupts and forks on workers

Two threads used to read the same sockets. A lock in the calling threads would have stopped that, but `KeyboardInterrupt` can strike
between any two of their statements, and one between "load" and "remember what is loaded" ran the wrong program next. So a call
now names its bundle, and all of it runs on the pool's own thread under one lock. An interrupt arrives there only as a cancellation,
which ends the workers and replaces the file of blocks, since a dying worker could still write to it. A forked child finds its
workers and locks by process id, so it never touches its parent's.

## A call's bits must not depend on earlier calls

A plan used to serve any arguments that it could take without a move. So a loop whose weights began on the host kept its first plan,
while a restarted one, with the same weights already sharded, made its own. We had assumed that the two would be equal. For a two-layer
step at 12 sizes on a 4x2 mesh, 6 plans differed, and 2 gave other bits (493 elements in one). The open batch and results are chosen
differently once the weights are fixed.

| Option | |
|---|---|
| Key plans by the exact shardings, as `jax.jit` does | every such loop compiles twice, and could be refused at its second step |
| Compile freely, and again with the state fixed | one call, but still two compilations |
| **Choose the state's shardings by one solve, and then plan as if it were held so** | chosen: one more solve, one compilation, and 12 of 12 plans equal |

If that does not fit, the second option is the fallback, so nothing new is refused. Only if the free plan fits and no plan is found
with its state fixed does the free plan serve both calls, and a restarted loop is then refused rather than given other bits.

`trace(...).lower()` traced again, under whatever settings and closed-over values held by then, and `compile(options)` read NumPy
constants that might have changed since `lower`. A specialization now starts at `trace`, and copies its constants.
