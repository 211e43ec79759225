# An upload on a slow link began again for ever

**Found by** an independent test of the operator's tools.

**How it showed.** At 55 kB/s, a stop neither committed nor gave up.

**Cause.** obstore's timeout includes the sending of a request, so a part that needed over 120 s never arrived.

**Fix.** The timeout doubles whenever it runs out while bytes are being acknowledged. Timing only the silence would waste no attempt, but a blocking request of obstore's cannot be cancelled.

**Test.** `test_an_upload_that_outlasts_its_timeout_while_bytes_move_gets_more_time` in `tests/cloud/test_late_requests.py`.

**Cost.** A process's first upload on such a link can take three times as long as it need.
