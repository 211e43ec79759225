# Positions wrapped along a dimension of 2^31

**How it showed.** In `long_dimension_wraps.py`, a sum of 2,147,484,649 ones on 4 devices was 1,001. Iotas, `argmax`, lookups
and random bits were wrong too, and with 64-bit types off, planning could die with an OverflowError.

**Cause.** Every position was int32: in `ShardInfo`, lookups, dynamic slices, halos, tiles, ragged groups, the twiddles of an
FFT, local slices and the exchanges of the jax engine.

**Fix.** All of them take their type from `position_type` in `ir/settings.py`. A function with a dimension of 2^31 - 2^24 or
more is compiled with 64-bit types on. If a rule needs them while they are off, because it has flattened several dimensions,
`position_type` raises, and `ShardContext.run` refuses the operation by name and line. So does an `argmax` whose result is
too narrow, and a device that would route 2^31 lookups.

Under a cap, the search also tried every number up to the dimension's size to find its divisors. It now stops at the root.

**Test.** `tests/rules/test_long_dimensions.py`. It runs reductions of a long iota, and lookups, slices and random positions
on the last of 65,536 devices. Sorts, `top_k` and exchanges are only compiled at that size, and long FFTs and ragged matmuls
are not tested.

**Cost.** Nothing changes below that size. Above it the fingerprint changes, since the settings are part of it.
