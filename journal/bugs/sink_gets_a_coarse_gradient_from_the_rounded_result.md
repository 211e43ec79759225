# A sink got its gradient from the rounded result

**How it showed.** An independent test gave the values an offset of 10 in bfloat16, and the sinks' gradient was far from float64's.

**Cause.** Each row's mean gradient was taken as `out . dout`, after `out` had been rounded.

**Fix.** With a sink, the backward operation returns the means that its kernel has summed in float32. That uncovered a second fault: padding was masked only for an operation's last result, and now is for all.

**The first script overstates it.** It compares with `jax.jit` on a CPU, which skips the rounding of `dout` that the code asks for. That job is 23.1% from float64 in eager JAX, under `jit` without excess precision, and under `--as-written`. So the script still fails, at 23.1%, and would for any kernel that does what the code says. Its fused gradient is now within about 0.3% of the one as written. The replacement makes `dout` exact in bfloat16, which leaves only this bug: the error was 14% and is now under 0.01%, where plain JAX has 0.15%. An independent review confirmed both with its own float64 reference.

**Test.** `test_a_sinks_gradient_is_exact` in tests/passes/test_attention.py.

**Cost.** One more float32 for each row. A run with sinks gets another plan.
