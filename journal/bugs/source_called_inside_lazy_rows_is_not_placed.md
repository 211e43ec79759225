# A source that was called inside lazy rows was not placed

**Found by** the seeded histories, once they drew more shapes of `batch`.

**How it showed.** With `Rows(..., lambda row: augment(source(n)[row]))`, a new corpus began in its middle, and a stage repeated or skipped examples.

**Cause.** Probes loaded no rows, and so saw no call. The rows were then loaded outside their stage.

**Fix.** A probe loads one row of a leaf whose function refers to a source, and a leaf loads its rows in the stage that made it.
At first that failed the check of the data in stored runs. A stage whose calls an older build has recorded outside any stage now stays where it is, and so does one with a fixed call. One that called its source both at once and lazily had the two at different places, and needs `--allow-change data`.

**Test.** `test_a_source_that_is_called_inside_lazy_rows_is_placed`.

**Cost.** One block is entered for each slice of a lazy leaf.
