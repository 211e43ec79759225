# One program for every step

**The problem.** Meshcut compiles the step once. `jax.jit` traces it again whenever a static field or a weak type changes, and
the new trace may compute something else. An independent attack got wrong integers out of both: a `mode` field that the step
changes, and a gain that starts as the Python number `2` and comes back as an int32. We had compared only names, shapes and dtypes.

**The options.**

| Option | Verdict |
|---|---|
| Compile a program for each signature, and switch between them | Not built. A commit would have to record the signature, and the memory bound cover every program, for what is nearly always a mistake |
| Refuse any change of signature | Too strict. `{"loss": 0.0}`, `jnp.full(shape, 0.1)` and a schedule that returns a float and later `np.cos(...)` all change a weak type, and nothing else |
| Trace again for each signature, and refuse only if the programs differ | Kept |

The printed graphs cannot simply be compared, because a weak type adds casts that do nothing. Value numbering ignores those and
the order of operations, and it gives the user's line at which the traces part. A job whose signature does not change, which is
the usual case, is not traced again.

**Batches** are made in another process, and a tree's static fields are arbitrary Python objects. Comparing their `repr`s would
miss objects that have none, so the loader makes `batch(0)` itself and compares with `==`, as JAX does. That is one extra batch
for each loader that starts. A batch that would change the program stops the run at that step.

**The same class, found by trying odd jobs.** `meshcut.jit` reused one plan for weak and strong arrays, and dropped the weak type
of results. A closed-over `jax.Ref`, a token and an integer's gradient each crashed with a traceback, and are now refused.
One array in several leaves already worked.

**Constant folding** ignored the order of `broadcast_dimensions`. Evaluating with JAX itself would rule that out, but compiles
each small operation. The NumPy folder stays; it now declines any operation with a parameter that it does not know, and a test
compares it with JAX over every permutation and over the extremes of each integer type.
