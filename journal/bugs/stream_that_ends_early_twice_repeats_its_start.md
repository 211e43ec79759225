# A stream that ended early twice repeated its start

**Found by** an independent test.

**How it showed.** One file came twice and the other never, with exit code 0.

**Cause.** The second reading came at once, and the lengths of passes were not compared.

**Fix.** The first pass that differs in length from the one before gets a replay from the start, which must agree. That left out a run which ends inside its second pass, as a review showed with a real file. So the last step now reads the end of the first pass once more. A file that is away then too cannot be seen.

**The reproduction still fails, and is wrong under the new contract.** It keeps its outage in a list in memory, so its own loop gives 40, 40 and then 80 records in every fresh process, exactly as a curriculum does. Three tries in one process made it pass, and a later test then found that a stream which counts its epochs and grows got its third epoch as its first. So that was taken out. The test below takes real files away.

**Test.** `test_a_pass_that_lacks_a_file_at_each_reading` and `test_a_file_that_both_readings_miss` in `tests/data/test_passes.py`.

**Cost.** A stream whose passes vary is replayed once more in each command. So is the first pass of one with no state, in a run of between one and two passes.
