# A resume missed an edit to a primitive's lowering for GPUs

**How it showed.** In an independent review, a primitive with `register_lowering(..., platform="cuda")` kept its fingerprint after an edit.

**Cause.** Only the lowering for the CPU counted.

**Fix.** Those for CUDA, ROCm and TPUs count too.

**Test.** `test_a_table_beside_a_log_counts_wherever_it_is_read[only for a GPU]`.

**Cost.** Programs with such a primitive have new hashes.
