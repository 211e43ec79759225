# The accuracy of a contrastive loss ended compilation

**How it showed.** An independent test logged the `argmax` of logits with a concatenated column, in a model with attention. Planning ended with "it has no origin".

**Cause.** The search for sinks respells that `argmax` with a comparison that has no origin, and a rewrite's invalid result ended planning.

**Fix.** An invalid result is now a fault like any other, so the rewrite is left out. The respelling itself is not mended, so this job's attention is not fused, and it gets a warning.

**Test.** `test_a_rewrite_whose_result_is_invalid` in tests/passes/test_faults.py.

**Cost.** Such a job is planned twice at each start.
