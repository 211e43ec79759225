# A module that `mv` had replaced was trained

**Found by.** An independent test of the operator's tools.

**How it showed.** A late import by a computed name got the new text, and the run exited with 0.

**Cause.** Only the file's time of modification was compared.

**Fix.** The frozen source also has checksums of up to 500 Python files beside the job's own. The time of the inode's change lost, since pulling an image or copying to a late host sets it. A pod takes the checksums only as it starts.

**Test.** `test_a_module_with_a_computed_name_is_not_imported_if` in `tests/runtime/test_served_source.py`.

**Cost.** Those files are read once as a command starts.
