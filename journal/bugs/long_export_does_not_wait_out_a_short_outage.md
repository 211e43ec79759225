# A long export did not wait out a short outage

**Found by** an independent test of the operator's tools.

**How it showed.** An upload that had run for over ten minutes gave up 2 s into an outage.

**Cause.** Its patience counted from the start of the file.

**Fix.** It counts from the failure of the attempt that got furthest.

**Test.** `test_an_export_waits_for_the_store_however_long_it_has_been_uploading` in `tests/cloud/test_late_requests.py`.

**Cost.** None.
