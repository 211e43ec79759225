# An evaluation mixed two machines' different files

**Found by.** A review of the known limits.

**How it showed.** Files of ones and of fives gave a mean of 3.

**Cause.** Evaluation batches were not hashed.

**Fix.** The leader compares each before it grants it. See [the design](../one-feed.md).

**Test.** `tests/runtime/test_other_data.py::test_an_evaluation_does_not_mix_the_machines_files`.

**Cost.** None.
