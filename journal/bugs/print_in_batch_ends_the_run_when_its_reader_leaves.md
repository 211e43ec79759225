# A print in `batch` ended the run once its reader had left

**Found by.** An independent test of stress and hangs.

**How it showed.** A disowned run committed and exited with 1 when its terminal was closed.

**Cause.** The loader kept Python's own streams, which raise.

**Fix.** The loader, the auditor and the process that compares a resume's data drop what cannot be written, as the other processes do.

**Test.** `tests/runtime/test_batch_prints.py`.

**Cost.** None.
