# Float64 weights are loaded through float32

**Found by** an independent test of clients and connectors.

**How it showed.** Unix times in a buffer were all equal.

**Cause.** Workers load arrays in JAX's 32-bit types.

**Fix.** An array that needs its 64 bits is a constant of `init`. Above 268 MB a float64 one is refused.

**Test.** `test_tensors_of_64_bits_keep_them_from_the_file_to_the_export` in `tests/torch/test_whole_exports.py`.

**Cost.** Each worker holds such an array whole during `init`.
