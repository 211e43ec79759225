# A config.json that was not understood leaves a tied head random

**Found by** an independent test of clients.

**How it showed.** `--init-from` a folder whose config.json had `Infinity`, as Mamba2's has, or was in UTF-16, or kept `vocab_size` under `text_config`. `lm_head.weight` was left to `init`, and the run exited with 0.

**Cause.** The file was decoded strictly, and every error was taken for "not tied".

**Fix.** It is read with Python's `json`, which wrote it, and `text_config` counts. If it cannot be read at all and the state has such a leaf that the weights lack, the job is refused. No other reader of weights or tokens was found to pass over an error.

**Tests.** The two of `tests/weights/test_names.py` that begin with `test_a_configuration`.

**Cost.** None.
