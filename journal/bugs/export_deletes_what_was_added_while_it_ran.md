# An export deleted files that it had not looked at

**Found by** a second reading of [what is deleted](../what-is-deleted.md).

**How it showed.** A file that was put in the folder during `export --huggingface` was gone afterwards. An export that a kill had left aside was deleted if `mkdir` had made its folder again,
although the next export then failed. And an export to a URL could replace a run's description of its model.

**Cause.** The folder was judged only at the start, any folder counted as a finished export, and a run's files in a bucket were known by too short a list.

**Fix.** The folder is judged again just before the rename. Only one that has weights takes the place of an export that was set aside. A run's descriptions are refused as a destination.

**Test.** `test_a_file_that_is_added_while_an_export_runs_is_not_deleted` and the two after it, in tests/weights/test_replacing_exports.py.

**Cost.** None.
