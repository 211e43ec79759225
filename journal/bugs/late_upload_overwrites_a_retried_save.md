# A late upload overwrote a committed shard

**Found by** an independent review of the fix for lost bases.

**How it showed.** A gateway held a save's upload, and the client sent it again. A base was then lost, so a second try wrote a whole shard, which was committed. The held upload landed on it.

**Cause.** Two tries at a save shared a name, and no longer had the same bytes.

**Fix.** Such a try first writes a spare copy, whose name only ever has one content. Readers fall back on it. Conditional writes lost on reading, since obstore has none for an upload in parts. Using only the new name would have changed the format.

**Test.** `test_a_first_try_that_lands_late_does_not_harm_a_second_with_other_bytes` in `tests/cloud/test_late_requests.py`.

**Cost.** That one shard is uploaded and kept twice.
