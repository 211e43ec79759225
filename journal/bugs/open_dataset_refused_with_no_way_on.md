# A colleague's dataset of mode 777 was refused with no way on

**How it showed.** In an independent review, tokens and weights in a lab's folder that anyone may write to were refused, rightly, but the only advice was a `chmod` that only their owner can run.

**Cause.** The message was written for one's own run directory, before the paths that are only read were checked.

**Fix.** It says whom to ask, and names `MESHCUT_TRUSTED_USERS='*'`.

**Test.** `test_a_colleagues_data_that_anyone_may_write_works_as_the_refusal_says`.

**Cost.** None.
