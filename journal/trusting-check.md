# Making `check` trustworthy in both directions

**The problem.** An independent attack showed `meshcut check` wrong both ways. It passed a program whose gradients were all
zero, because with a learning rate of 0.001 the weights hardly move. It failed correct BERT and ViT steps, and MaxText
with int8 even on one worker. Its reference flattened the pytrees as the compiler does, so it shared two of the
compiler's mistakes ([one-program.md](one-program.md)).

**The reference** is now a Python loop over `jax.jit(step)` on the user's own pytrees. The mesh gets the reference's inputs
at each step; before, it was the other way round. The `mock.patch` that removed sharding constraints is gone. I expected a
one-device mesh to replace it everywhere, and was wrong: a constraint on a concrete mesh that repeats one device fails both
with and without a mesh in context. The last resort therefore removes the constraints from the jaxpr.

**The update** of each state leaf is judged as well as its value. The new value is rounded when it is stored, and two correct
programs may round it differently (one fuses a multiply and an add), so one rounding of each element is forgiven. An update
that is smaller than that cannot be judged, and the result says so.

**Noise.** The options were:

| Option | Verdict |
|---|---|
| An absolute tolerance | Not built. Adam turns noise into full-sized steps, so the key bias's error is not small on any scale |
| A float64 reference | Not built. Jobs name their dtypes, and random numbers change with the type |
| Random rounding after every operation | Not built. It needs an interpreter and another compilation |
| Change the inputs in their last bits, and call the same executable again | Kept. It costs nothing unless a leaf misses its tolerance |

Whole numbers are left alone, and equal inputs stay equal. Otherwise a float mask or a tie would look like noise, and excuse
a real fault. On `data=3,model=2`, BERT's key biases and their moments are off by 0.5 to 3.0 times their own size, and one
device moves about as far. The 3.0 was Adam's second moment against an allowance of 4.0: squaring the noise squares the ratio.
So a leaf that is nothing but noise gets a margin of 64. A real gradient in such a leaf is orders of magnitude larger.

**Changing the inputs was not enough for bfloat16.** BERT in bfloat16 still failed 3 of 519 comparisons, all biases, one by 22%.
XLA adds bfloat16 up in bfloat16, and the mesh adds in float32, so it was the reference that was off. That error is a bias, and
stays put when the inputs change. One more run, with the reference's sums in float32, measures it, and all 519 then pass.

**Why MaxText with int8 failed on one worker.** It was no fault in Meshcut. Adam's moments were off by 1.5e-3, and the
tolerance was float32's 5e-4, because int8 is not a float type. With plain JAX on one device, and no Meshcut:

| Change | Worst leaf moves by | Quantised elements that differ, of 1.5 million |
|---|--:|--:|
| Weights changed by one rounding, four seeds | 9.2e-3, 4.3e-3, 9.2e-5, 7.9e-3 | 18,141; 1,140; 3; 16,999 |
| XLA's algebraic simplifier off | 8.9e-3 | |
| XLA's fusion off | 3.3e-4 | |
| Weights changed by one rounding, without int8 | 1.0e-6 | |

In all four seeds the first difference is a single element, such as 71.49999 against 71.5, which becomes 71 or 72. That is a
change of one part in 127, so more elements flip in each later layer. One worker differs from `jax.jit` in the last bit, since
its kernels are not XLA's defaults, and that is enough. The noise spans a factor of 100 between seeds, which is why `check` takes
up to 16 samples and not one. The job now passes on one worker and on six.

**What it still cannot do.** With int8, a fault of a few percent in a quantised gradient is within the noise. `init` has no
float inputs to change. Ties that part only on a mesh are not reproduced on one device.
