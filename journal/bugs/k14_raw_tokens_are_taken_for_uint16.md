# A raw file of 32-bit tokens was read as uint16

**Found by** a review of the known limits, and shown by an independent test of fused operations.

**How it showed.** One -100 among the first tokens defeated the check for wide tokens. Half of each batch was zeros, and `train` exited with 0.

**Cause.** The dtype of a file with no header was guessed.

**Fix.** Such a file needs `dtype`. The guess and its check are deleted. `tokens_empty_raw_shard.py` and `data_batch_size_changes_at_resume.py` relied on the guess, and need `dtype=np.uint16`.

**Test.** `test_a_raw_file_needs_its_dtype`.

**Cost.** A job that reads nanoGPT's files needs one more argument. With it, its run resumes as before.
