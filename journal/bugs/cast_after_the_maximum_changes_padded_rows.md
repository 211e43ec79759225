# Nothing proved what a row with no key gets

**Found by** an independent test of the rewrites.

**How it showed.** A softmax that narrows after it subtracts the maximum was 10% to 20% off under left padding.

**Cause.** The pass rounded fills and biases for a cast that follows the shift. Behind that, the algebra divides zero by zero in such a row, and the random check seldom drew one: it has small integers, so `tokens != PAD` hid nothing.

**Fix.** A cast or a scale after the shift no longer rounds a fill. For the whole kind, the check has a second part (`passes/attention/hiding.py`). It forces each mask, and each pair, to hide a whole row, in the old code and in the new.
A bias is forced to minus infinity, to its type's lowest number and to about -1e9. Large scores are rounded as their types would round them. All results and gradients must agree, NaNs included, or the code runs as written.
The first part now also tries saturated scores on the gradients, and keys with a shared offset.

- A mask is forced where it is used. Forcing the array itself cannot tell the queries from the keys if one array masks both.
- Trials that cannot happen are left out, such as a causal mask that hides the diagonal. So is a bias with two different low numbers in one row, which unfused ordinary float16 padding.
- XLA leaves out a 16-bit rounding that a cast to float32 follows, and eager JAX does not. Imitating the rounding was 8% off `jax.jit`. It is no longer imitated there, and a known mask for which it matters runs as written.

**Test.** `tests/fuzz/exactness/test_exactness.py`: "narrowed after the maximum", and the near misses.

**Cost.** Fusing one attention took 41 to 88 ms, against 46 to 57 ms, on a busy core. A few spellings that [the manual](../../docs/planning.md#fused-attention) lists are no longer fused.

**A campaign.** `python -m tests.fuzz.exactness` ran 485 new programs, from seeds 1000 to 1371 and 1631 to 1743, and none failed. 120 ran as written, and 295 agreed with the code to a few roundings.
68 fused attentions differed by more, but were within three times the code's own distance from float64. Two had a leaf that is zero but for rounding.

**A second campaign** ran seeds 5000 to 5599, which makes 1,085 programs. 154 ran as written, 371 agreed, 69 were as near to float64, and 1 had a leaf of noise. The judge failed five, and we left it as it is.

| Seeds | The judge says | Explanation |
|---|---|---|
| 5005, 5525, 5536 | Copies of a row differ | They are no copies. One row averages one padding key and the other three, which as written round alike by chance. They differ by 1e-7 to 5e-7. |
| 5340, 5526 | The queries' gradient is up to 4e-6, where it is 0 as written | Three keys tie, so float32 leaves noise. As written, float16 rounds that to 0 on the way. The same code in float32 has as much noise, up to 4e-6. |
