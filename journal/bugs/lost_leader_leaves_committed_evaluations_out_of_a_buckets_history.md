# A bucket's history lagged by up to four seconds

**How it showed.** An independent test lost the leader's machine, with no standby, while events.jsonl had 3 MB. 25 committed steps and 5 evaluations were in no history, where a second's worth may be lost.

**Cause.** Uploads became rarer as the object grew to 4 MiB, to stay under 1 MiB a second.

**Fix.** It is uploaded every second, and becomes a segment at 1 MiB.

**Test.** `test_a_large_history_is_uploaded` in tests/cloud/test_store.py.

**Cost.** Four times as many segments.
