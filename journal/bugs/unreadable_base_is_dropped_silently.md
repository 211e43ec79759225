# A base that gave read errors was dropped with no event

**Found by** an independent test of saved state.

**How it showed.** The next commit was whole, and nothing said that the earlier ones could no longer be read.

**Cause.** A read error may pass, so it was never called damage.

**Fix.** In a shared directory the read is tried again for three seconds. An error that outlasts those gives a `damaged` event.

**Test.** `test_a_base_that_stays_unreadable_is_reported` in tests/commits/test_reuse.py.

**Cost.** Such a save takes three seconds longer.
