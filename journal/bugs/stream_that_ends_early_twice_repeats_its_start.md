# A stream that ended early twice repeated its start

**Found by** an independent test.

**How it showed.** One file came twice and the other never, with exit code 0.

**Cause.** The second reading came at once, and the lengths of passes were not compared.

**Fix.** The first pass that differs in length from the one before gets a replay from the start, which must agree. A quick pass of a stream that is not told its epoch also gets three tries in one process. A file that is away at every reading still cannot be seen.

**Test.** `test_a_pass_that_lacks_a_file_at_each_reading` in `tests/data/test_passes.py`.

**Cost.** A stream whose passes vary is replayed once more in each command.
