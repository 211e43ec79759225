# A failed upload of an Orbax checkpoint blocked its retry

**Found by** an independent test of the operator's tools.

**How it showed.** The same command was refused, since the folder was no longer new.

**Cause.** Nothing told its leftovers from somebody's files.

**Fix.** The upload first lists its files in `.unfinished`, and holds the folder's lease. A folder with only some of those files may be replaced. Deleting them after the failure would not work after a kill or with expired keys.

**Test.** `test_an_orbax_upload_that_failed_can_be_run_again` in tests/weights/test_replacing_exports.py.

**Cost.** A few requests.
