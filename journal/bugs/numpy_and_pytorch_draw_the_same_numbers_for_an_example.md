# NumPy and PyTorch drew the same numbers for an example

**Found by** an independent test.

**How it showed.** 4 of 8 augmentations never came.

**Cause.** Two Mersenne Twisters had one seed.

**Fix.** PyTorch's is mixed once more. NumPy's stays, so that runs without PyTorch go on as they were.

**Test.** `test_numpy_and_pytorch_draw_other_numbers` in `tests/data/test_loaders.py`.

**Cost.** A run of 0.3.0 whose data draws from PyTorch's generator needs `--place NAME=keep`.
