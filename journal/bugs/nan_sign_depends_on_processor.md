# The sign of a matmul's NaN depended on the processor

**How it showed.** In `nan_sign_depends_on_processor.py`, the AVX2 and AVX-512 kernels differed in 9 of 14,000 elements.

**Cause.** Which NaN a multiply-add returns depends on the form of the instruction, and the kernel stored whichever came.

**Fix.** The kernels store one NaN, as the transport's reductions do.

**Test.** `test_every_instruction_set_gives_the_same_nan` in `tests/backends/test_cpu_contractions.py`.

**Cost.** Not measured. There is a comparison and a blend for each vector that is stored. The bits of NaNs change, which the
new `KERNELS_VERSION` covers.
