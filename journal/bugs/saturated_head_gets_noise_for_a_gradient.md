# A saturated float32 head got noise for its gradient

**Found by** an independent test of the rewrites.

**How it showed.** Ten Adam steps moved such a head by 0.48, where float64 moves it by 4e-10.

**Cause.** In float32 both kernels took a row's mean gradient from `dout . out`. That rounds otherwise than the `dout . v` from which it is subtracted.

**Fix.** Every type now sweeps the keys for the means. The loop also finds the shift and the total afresh in that sweep, since XLA may give the forward pass's scores other last bits, and it keeps the scale out of a fused multiply-add.
The update is now 7.1e-6 off float64's, and plain JAX's 7.2e-6.

**Test.** `tests/fuzz/exactness/test_exactness.py`: "saturated".

**Cost.** Nine matmuls in place of seven. Two causal float32 heads of 2,048 by 64 took 50 to 59 ms with their gradients, against 41 to 46 ms, in three turns on a busy core.
