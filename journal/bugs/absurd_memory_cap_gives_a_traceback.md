# `--memory 1e99GB` ended with a traceback

**Found by.** An independent test of stress and hangs, once.

**How it showed.** A traceback, in place of a refusal.

**Cause.** The number did not fit in 64 bits.

**Fix.** It is refused.

**Test.** `tests/test_odd_input.py::test_an_absurd_amount_of_memory_is_refused`.

**Cost.** None.
