# An edited module is trained after a lost connection

**Found by.** An independent test of the launchers.

**How it showed.** A module that `batch` imports late by name was edited, the coordinators restarted, and the edit was trained.

**Cause.** Each restart counted edits from its own start.

**Fix.** [What was submitted is what runs](edit_during_planning_is_trained.md). They count from the submission.

**Test.** `test_a_restart_does_not_let_in_an_edit_of_a_module_that_is_imported_by_name` in `tests/deploy/test_submitted_code.py`.

**Cost.** None.
