# A wrong clock blocked commits to a bucket

**Found by** the checker, whose `clock-jump` was then excused in a bucket.

**How it showed.** Every save failed for as long as a machine's clock was over 15 minutes wrong.

**Cause.** obstore signs requests with the system's time, and takes no offset.

**Fix.** After such a refusal the client reads the `Date` of the store's answer, and shifts obstore's own calls of `clock_gettime` (`storage/cloud/clock.py`). Three designs lost on reading. A proxy that signs again opens a port, and a second client
duplicates the first, and neither can get the credentials that obstore finds. Presigned URLs help only a clock that is behind. Azure's and Google's refusals are treated alike, but only MinIO's was tested.

**Test.** `tests/cloud/test_wrong_clock.py`, and `clock-jump`, which must again be survived in a bucket.

**Cost.** Two more requests in each process for each jump.
