# A stream of whole batches was never told its epoch

**Found by** an independent test.

**How it showed.** It had one order for ever, with exit code 0.

**Cause.** Whole batches had a path of their own.

**Fix.** One loop serves both.

**Test.** `test_a_stream_of_batches_is_told_its_epoch` in `tests/data/test_own_loops.py`.

**Cost.** A run of 0.3.0 with such a stream needs `--place data=keep` after its first pass.
