# An edit reaches a module outside the job's folder that is imported late

**Found by.** An independent test of the operator's tools.

**How it showed.** With `PYTHONPATH=src`, a function first imported a module at step 40. The run exited with 0, and summed 20040 for 60.

**Cause.** Import statements were followed, and edits refused, only in the job's folder and in packages that were already imported.

**Fix.** Statements are also followed through 500 kB of the user's other source. Any other module of the user's is refused if it has been edited, unless a library has put its folder on the path, as for the code that it generates.

**Test.** `tests/runtime/test_served_source.py`.

**Cost.** Up to 500 kB more source is parsed at a start.
