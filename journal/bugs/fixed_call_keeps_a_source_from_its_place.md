# A fixed call kept a source from its place

**Found by** the seeded histories, once they drew more shapes of `batch`.

**How it showed.** With `source(n) - source(0).mean()`, a stage or a new corpus began at `n * size`.

**Cause.** Its lowest call never rose, so it passed for one that goes back. A command made an exception, but only for a source whose numbering had not changed.

**Fix.** A probe leaves out the calls that another batch makes too, beside calls that differ. The exception is deleted.

**Test.** `test_a_source_is_placed_when_a_fixed_call_is_added`.

**Cost.** One more batch for each probe of a source that is called twice.
