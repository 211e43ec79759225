# Attention that was cast to float32 ran in bfloat16

**Found by** an independent test of the rewrites.

**How it showed.** With keys that share an offset, the queries' gradient was 11% off, against 0.1% as written. In float16, a result that was scaled up before it was narrowed was 26% off.

**Cause.** The pass looks through widening casts, so that the operands stay narrow in memory. The kernels then rounded the weights and the scores' gradients to that type. A result was also rounded before its constant factor.

**Fix.** `Form.rounds_weights` is set only if every matmul that the operation replaces has two bfloat16 operands as written. Otherwise the kernels widen each block and multiply in float32, at the code's precision. float16 weights are never rounded.
A result with a factor makes the whole operation float32. Widening the operands in the graph would have been simpler, but would double what the backward pass keeps.
That left the job 7.8% off, because XLA does not round `k + bias` before a cast to float32. So the operands are float32 after all if the code widens queries or keys that are sums, at that cost in memory.

**Test.** `tests/fuzz/exactness/test_exactness.py`: "cast to float32", "float32 scores", "scaled before narrowing". `test_a_sum_that_is_widened_…` in `tests/passes/test_attention.py`.

**Cost.** On a processor with bfloat16 instructions, such matmuls no longer use them. On the test machine, two causal heads of 2,048 by 64 took 49 to 54 ms with their gradients, and 57 to 82 ms before.
