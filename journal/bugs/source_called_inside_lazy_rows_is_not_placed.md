# A source that was called inside lazy rows was not placed

**Found by** the seeded histories, once they drew more shapes of `batch`.

**How it showed.** With `Rows(..., lambda row: augment(source(n)[row]))`, a new corpus began in its middle, and a stage repeated or skipped examples.

**Cause.** Probes loaded no rows, and so saw no call. The rows were then loaded outside their stage.

**Fix.** A probe loads one row of a leaf whose function refers to a source, and a leaf loads its rows in the stage that made it.

**Test.** `test_a_source_that_is_called_inside_lazy_rows_is_placed`.

**Cost.** One block is entered for each slice of a lazy leaf. A stage of this kind that an early build of 0.2.0 had begun needs `--allow-change data`.
