# `--init-from` changed values that did not fit

**How it showed.** `init_from_changes_values_that_do_not_fit`: 5000000000 became 705032704, and 1e5 became infinite. int4 to uint4
failed in the workers.

**Cause.** Only the kinds of the dtypes were compared. ml_dtypes has no cast between some of its own types.

**Fix.** The pass that takes the checksum also refuses a value that would wrap, overflow or saturate, and a NaN or infinity that
the dtype lacks. Rounding, to zero too, is still allowed. Where there is no cast, a worker goes through a NumPy dtype, in small
strips.

**Test.** `test_weights_are_converted_only_if_the_leaf_can_hold_them`, for both formats.

**Cost.** The command converts each array whose dtype differs once, with no further read. Not measured.
