# `custom_fwd` for CUDA did not cast its inputs

**Found by** an independent test of fine-tuning.

**How it showed.** A function that asked for float32 ran in bfloat16, and 257 ones added up to 256.

**Cause.** PyTorch casts only tensors on the device that is named.

**Fix.** That device is mapped too.

**Test.** `test_autocasts_that_were_made_at_import_act_as_on_a_gpu`.

**Cost.** None.
