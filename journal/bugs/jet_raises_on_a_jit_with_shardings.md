# `jet` raised on a `meshcut.jit` function with shardings

**How it showed.** An independent review. `jax.experimental.jet` of a function with `in_shardings` or `out_shardings` raised `KeyError`, where `jax.jit` runs.

**Cause.** Under a transformation the shardings become sharding constraints, and in several processes also the primitive that refuses a split NumPy array. `jet` had a rule for neither.

**Fix.** Both are identities, so a call under a transformation registers them as linear, if `jet` has been imported.

**Test.** `test_jet_passes_through_a_function_with_shardings`, and one more case in `test_a_split_numpy_argument_is_refused_even_if_it_is_differentiated`.

**Cost.** One look at `sys.modules` for each call under a transformation, not measured. From then on `jet` also accepts the process's own sharding constraints.
