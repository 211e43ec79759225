# An array of no dimensions was refused as a number

**Found by** an independent test of the latest fixes against older builds. It is a regression of the conversion of a caller's numbers.

**How it showed.** `meshcut.check(job, seed=jnp.int32(3))` raised `BadInput`, and so did `np.array(3)`.

**Cause.** Neither is a `numbers.Real`.

**Fix.** Such an array stands for its one item.

**Test.** `test_an_array_of_no_dimensions_is_a_number`.

**Cost.** None.
