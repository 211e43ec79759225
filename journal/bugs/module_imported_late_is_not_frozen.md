# A module that was imported late was not frozen

**How it showed.** `batch` imported a module at step 2. Editing it while the run went on gave 2002 for 22. Script:
`module_imported_late_is_not_frozen`.

**Cause.** Only the modules that had been imported by the first batch were frozen, and a loader that had built the job early never
used the frozen text.

**Fix.** The command also freezes what tracing imports, and every module of the user's that an import statement in the job's
folder names, transitively. Every loader serves the frozen text. A module whose name is computed cannot be known beforehand, so
the loader refuses it if it was modified after the command began.

**Test.** `tests/runtime/test_job_code.py`: `test_a_module_that_a_function_imports_later_is_frozen_too`, and the one after it.

**Cost.** The files in the job's folder are parsed once. Editing a module that the job names but never imports now gives a
`job_changed` event.
