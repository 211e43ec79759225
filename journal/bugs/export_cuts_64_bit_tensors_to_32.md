# An export cuts 64-bit tensors to 32

**Found by** an independent test of clients and connectors.

**How it showed.** A hashed embedding's multipliers lost their upper halves.

**Cause.** The folder was written from the narrow leaf alone.

**Fix.** It is written from the exact bits, wherever they agree with that leaf.

**Test.** `test_tensors_of_64_bits_keep_them_from_the_file_to_the_export` in `tests/torch/test_whole_exports.py`.

**Cost.** None.
