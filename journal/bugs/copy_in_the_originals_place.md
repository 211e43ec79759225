# With etcd, a copy in the original's place retired the original's commits

**How it showed.** In an independent review, and without a script: move a run's directory, copy it back, and train. The moved
original could no longer be exported.

**Cause.** Both share one log. The copy cannot be refused: it and the log are bit for bit what a restored backup is, which must be
able to go on.

**Fix.** The log never deletes an entry, so `export --step` now reads a retired commit from a directory that still has its shards.
Commits that `--from-step` gave up stay refused.

**Test.** `test_with_etcd_a_copy_that_goes_on_in_the_originals_place_costs_the_original_no_commit`.

**Cost.** Such an export reads the log back to that commit. To train on from it, give the export to `--init-from`.
