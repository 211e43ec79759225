# A Python number was wrapped to a narrow tensor's dtype

**Found by** an independent test of assumptions about PyTorch.

**How it showed.** int16 audio was divided by 32768 from the batch, and every sample changed its sign.

**Cause.** The stand-in for the number was cast to the tensor's dtype before the operator promoted it.

**Fix.** If a function makes floats of narrow integers, the number goes straight to that float type. A float16 scalar had the same fault with a loss scale of 131072.

**Test.** `test_a_python_number_is_not_squeezed_into_a_narrow_tensors_dtype`.

**Cost.** None.
