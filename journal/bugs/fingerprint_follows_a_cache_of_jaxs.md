# A fingerprint depended on what the process had traced before

**How it showed.** On JAX 0.12.1 a test of fingerprints failed whenever `test_retracing.py` had run before it, also at 43807c4. A
user would have seen a resume from Python refused as another program.

**Cause.** JAX interns its types, and on that release caches the strong form of a weak type in one of its slots.

**Fix.** That slot is left out, like the other caches.

**Test.** `tests/ir/test_fingerprint.py`: `test_what_jax_has_cached_on_a_type_is_no_part_of_it`.

**Cost.** None.
