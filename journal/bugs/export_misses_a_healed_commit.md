# An export could not reach an old commit that had been healed onto other machines

**How it showed.** An independent review suspected it, and the test proved it: the export called an intact commit damaged.

**Cause.** Readers asked the machines of the commit's own placement and of the current one, but none from between.

**Fix.** A `Checkpoint` also names every machine that has had ranks since the commit, at its latest address. Exports, workers and
healing ask them last.

**Test.** `test_an_export_finds_a_commit_that_was_healed_onto_machines_which_have_since_left`.

**Cost.** Opening a commit reads two entries for each later placement. While one of those machines is away, a shard with no good
copy is called out of reach, and not damaged.
