# A lifecycle rule deleted commits unannounced

**Found by** a review of the known limits.

**How it showed.** `doctor` and `train` accepted a rule that expired the run after a day.

**Cause.** Nothing looked.

**Fix.** Both write a trial object, and refuse if the store's header says that it will expire. Reading the rules lost: that takes a right that few users have, and a parser for each cloud's filters.
Azure has no such header, and a rule for large objects alone is missed. Only MinIO's header has been seen.

**Test.** `test_a_prefix_that_a_lifecycle_rule_expires_is_refused` in `tests/cloud/test_store.py`.

**Cost.** Three requests at each start.
