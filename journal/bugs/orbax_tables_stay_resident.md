# The tables of an Orbax checkpoint stayed in every worker's memory

**How it showed.** An independent review saved 48 MB in chunks of 1 kB, which is what 512 devices make of a leaf of 512 kB. With `--init-from`, a worker
reached 186 MB against a bound of 170, and the run ended after its first step.

**Cause.** Orbax keeps chunks of up to 1 kB in its index, so they travel in the tables, in the program's file. Each worker maps that file and reads
every table through, which left all of it resident. Decoding also touched the pages around each table's start.

**Fix.** The tables travel as one value, and their reader gives the file's pages back as it goes.

**Test.** `test_the_small_chunks_that_orbax_keeps_in_its_index_do_not_pile_up`.

**Cost.** `InitialWeights` has the new `table_data`, and `tables` holds ranges of it. The commit log holds neither. The program's constants are faulted in once more; not measured.
