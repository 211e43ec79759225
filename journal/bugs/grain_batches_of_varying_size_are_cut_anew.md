# Grain's batches were cut anew

**Found by** an independent test. It is also the bug of `padded_grain_pipeline_ends_the_run`.

**How it showed.** The candidates of one query were split and mixed with exit code 0, and padded batches ended the run.

**Cause.** Batches were taken apart into rows, and stacked to the first one's shape.

**Fix.** They pass as they are.

**Test.** `test_batches_of_any_sizes_stay_as_they_are` in `tests/data/test_grain.py`.

**Cost.** A short last batch is compiled once.
