# cuDNN replaced attention that does more than it

**How it showed.** An independent reading found that plain code in 16 bits got cuDNN on GPUs. cuDNN drops hidden keys that the code gives a weight, and may not spread a NaN.

**Cause.** The choice counted such code as being as coarse as FlashAttention, and looked at nothing but rounding.

**Fix.** `auto` takes the exact kernel wherever that covers the case. It takes cuDNN only for PyTorch's `scaled_dot_product_attention`, which would run such a kernel itself. A variant of our kernel that took the means from the rounded result is gone too ([the patch](../attention-without-the-sweep.patch)).

**Test.** `test_the_exact_kernel_comes_first` in tests/rules/test_attention_choice.py. Nothing of this has run on a GPU.

**Cost.** On an H200 the exact kernel measured 9% to 16% slower than cuDNN, and 2.4 times faster on windows. On an A100 or a B200, and in float16, written-out attention now gets the loop, which measured ten times slower. The plan warns of that, and `--attention cudnn` gives the speed back.
