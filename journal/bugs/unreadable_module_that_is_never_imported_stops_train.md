# An unreadable module that is never imported stops `train`

**Found by.** An independent test of the fixes to the launchers.

**How it showed.** A traceback, for a colleague's private file that an unused function imports.

**Cause.** [Following more import statements](edit_reaches_a_module_that_is_imported_late.md) let the error out.

**Fix.** Such a module is passed over.

**Test.** `tests/runtime/test_served_source.py`.

**Cost.** None.
