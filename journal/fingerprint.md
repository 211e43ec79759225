# One fingerprint, and whose settings apply

## The problem

Five things decided whether two programs or operations were the same: the bundle cache, the solver's memo, a resume, the
plan's hash, and the keys for equal operations. They hashed printed text, or compared parameters with `==`. An independent
review made the cache run another program in three ways: `ref[:, 0:4]` and `ref[:, 0:8:2]` print alike in a kernel, `nan` and
`-nan` print alike, and the phase was not printed. Reading the other keys found a fourth: a gather's `fill_value` of 0.0 equals one
of -0.0, so rolling up and value numbering took the two operations for one.

It also found that the importer dropped each equation's context, and that rules were traced under the user's settings.

## Options for the key

| Option | Why not, or why |
|---|---|
| Print more | It had been patched twice already, for index maps and for threefry. Text is written for people, and JAX changes it freely |
| Hash the StableHLO, as JAX's own cache does | It needs a lowering of the unpartitioned step, which fails for a TPU kernel on a CPU. It has no phases or annotations, and gives no key for one operation |
| Walk the structure | Chosen. What the walk does not know is opaque, so a new class in JAX costs a cache miss and never an answer |

The first two were not built. CPU seconds on the unrolled 48-layer decoder, 32,715 operations, in three alternating runs:

| | Text and `==` | Structure |
|---|---|---|
| the graph's hash (for the text, printing alone) | 0.18 to 0.19 | 0.19 to 0.23 |
| `signature` of every operation | 0.05 to 0.07 | 0.15 to 0.17 |

Tracing that step takes 4.9 s, so nothing is cached per operation. Operations are mutable, and a stale key would be the same
kind of fault again.

**Opaque objects.** A user's primitive or callback equals only itself within a process, and is never cached. A resume must
still recognise it, so the digest takes its name, its bytecode and the numbers and arrays that it closes over. Lists
in a closure are left out, because they hold logs. At first that missed edits to helpers and to a primitive's lowering, which
[is now mended](bugs/resume_misses_an_edited_primitive.md).

**A cached plan that fails is a miss.** The plan used to be replayed only when somebody looked at it, by which time the bundle
had been handed out. Now every hit is replayed, and must give the plan hash of its bundle. That is a second check, independent
of the key. It costs 0.17 to 0.20 s of CPU for the small decoder on 16 devices, where a warm start takes about 3 s.
`train` has since got a [shortcut](waits.md) for a graph that has passed this check before.

## Settings

The choice was between a list of settings to reset and a list to keep. With a list to keep, a setting that JAX adds would be
silently ignored, and 0.12 added several that change a lowering. So `NEUTRAL` lists those to reset, and all others are
recorded, restored and hashed. The price is that a resume under another value of a harmless setting is called another program.

64-bit types are on for a whole function if any value in it has 64 bits. The other choice was to have them always on in
Meshcut's own code. That would have made every index computed from a Python integer 64 bits wide, in TPU kernels too.

An operation's context holds only the settings that differ from its function's. Operations that passes add then need none, and
still equal the user's.

The sweep first changed one setting at a time, which took 112 s on two cores and found nothing that groups do not. It now
changes a quarter of them at once. It also showed what JAX itself cannot do: `eager_constant_folding` with `jax_debug_nans`, and
on 0.12.2 a `logistic` with `jax_error_checking_behavior_divide`.

`jax_cpu_flush_subnormals`, new in 0.12.2, is an option of the compiler and not of lowering, and workers' compilers never saw
it. It is honoured on a `jax.sharding.Mesh`, and refused on workers.

## Wrong guesses

I first reset the default matmul precision, since tracing writes it into every matmul. But a library's lowering and a
`custom_partitioning` callback are traced later, and their matmuls would silently have lost precision on a GPU. It is recorded.

I expected `lax.reduce` to be exact, since its reducer is a jaxpr. It also keeps the Python function, which made every program
that uses it uncacheable. The test that all of JAX's own objects are exact found that, and `custom_jvp` in kernels is the same.
