# A function that read only empty constants did not compile

**How it showed.** In an independent review of [another fix](fixed_index_misses_its_own_array.md), whose parent has it too. `meshcut.jit` of a function that multiplies empty slices of its argument by two empty constants,
and reads nothing else, failed with XLA's "expected at least one operand of @xla.sdy.manual_computation_body".

**Cause.** Every operand of the program's `shard_map` had no elements, and XLA's partitioner rejected that.

**Fix.** The body then makes those arrays itself, as it always does on JAX 0.11.2 (`avoid_empty_operands`).

**Test.** `test_a_function_may_read_only_constants_with_no_elements` in `tests/api/test_jit_on_devices.py`.

**Cost.** One more walk over each lowered module.

**Review.** An independent review tried empty constants of floats, integers, booleans, complex numbers and keys, and a function that reads nothing, on two meshes. All agreed with `jax.jit`.

**What failed.** Nothing.
