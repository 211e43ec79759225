# A `damaged` event was false, and another was missing

**Found by** an independent test of the core, once each.

**How it showed.** A machine that had been deaf reported an untouched file. A base that was deleted gave only `save_failed`.

**Cause.** A replaced worker finished its save, and missed a base that had since been collected. And only workers reported damage, though none looks at a base again once all its pieces have changed. Both causes were reproduced, but not taken from the first record.

**Fix.** A worker reports nothing once a later generation has saved. The leader reports a file of the latest commit that it finds missing. At first a replaced leader did so too, as a review found, so it now confirms its lead.

**Test.** `test_a_replaced_worker_does_not_call_a_collected_base_damaged` in `tests/commits/test_reuse.py`, and `test_a_lost_base_is_reported_although_no_later_save_looks_at_it` in `test_losses.py`.

**Cost.** One file may be reported twice.
