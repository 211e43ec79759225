# Attention was NaN once its logits passed 2e9

**How it showed.** `attention_with_huge_logits_is_nan`: the loss was NaN where `jax.jit` gave 1.22, with no flag.

**Cause.** An exception let XLA compute a softmax's scaled logits once for their maximum, and again inside a fused multiply-add with the difference.

**Fix.** The exception and its helpers are deleted. Logits are stored like any other value that meets its own maximum.

**Test.** `test_attention_is_finite_when_the_weights_alone_make_its_logits_huge` in `tests/passes/test_meetings.py`.

**Cost.** Every attention's scores are written once more. The main job is predicted to take 0.16% longer. The golden plans with a softmax changed, and so may a run's bits.
