# An odd error in `batch` killed the loader or hung the run

**Found by.** An independent test of stress and hangs, once.

**How it showed.** A file name that is not UTF-8 gave "keeps dying", and a text of 100 MB stopped the run.

**Cause.** The text went into a message as it was.

**Fix.** It is escaped, and cut to 8,000 characters.

**Test.** `tests/test_odd_input.py::test_any_error_of_the_jobs_fits_in_a_message`.

**Cost.** None.
