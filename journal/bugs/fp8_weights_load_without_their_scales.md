# FP8 weights were loaded without their scales

**Found by** an independent test of ordinary files.

**How it showed.** The largest weight was 448, and should have been 0.078. The command named the unused scale in a note, and exited with 0.

**Cause.** An unused array was refused only if it had the shape of an unloaded weight. So a job also lost a bias, a norm or a whole layer that it lacked.

**Fix.** Quantized codes are refused unless a scale beside them is loaded too. Any other unused array is refused until it is ignored by name (weights/accounting.py). Refusing every one broke `weights_hub_nested_state.py`, which loads five of GPT-2's arrays, and would have broken `weights_newer_dtype_unused.py`. So masks, tied copies, unrelated parts and the rest of a plainly excerpted model pass, if all of the job's weights are loaded. Applying the scales would be a feature, with a layout for each quantizer.

**Test.** `test_quantized_codes_load_only_with_their_scales` and `test_a_model_that_lacks_a_stored_array_is_refused_until_that_is_ignored`.

**Cost.** Loading a part of a file may need `--ignore-weights`.

**What an independent test of the fix found.** Scales in a tree of their own passed as an unrelated part, and two layers of 24 passed as an excerpt. GPT-2's masks were refused beside a new head.
Each has a test in tests/weights/test_names.py. All three were faults of the exceptions, which exist only for the two older scripts.
