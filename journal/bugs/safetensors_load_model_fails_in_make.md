# `safetensors.torch.load_model` failed in `make`

**Found by** an independent test of fine-tuning.

**How it showed.** "Invalid python storage", with advice to correct code that was correct.

**Cause.** A traced tensor had a made-up address, and its storage had none.

**Fix.** Both have the same one.

**Test.** `test_safetensors_can_find_the_tensors_that_share_a_storage`.

**Cost.** None.
