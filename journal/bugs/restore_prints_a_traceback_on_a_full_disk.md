# `restore` printed a traceback on a full disk

**Found by** an independent test.

**How it showed.** It called its own disk out of reach, and then failed on etcd.json, which a repeat never wrote.

**Cause.** A failed seal counted as silence, and the early return skipped that file.

**Fix.** A failed seal gives its reason. The file is written on both paths, and an error there is reported.

**Test.** `test_restore_says_that_it_cannot_note_the_new_etcd`.

**Cost.** None.
