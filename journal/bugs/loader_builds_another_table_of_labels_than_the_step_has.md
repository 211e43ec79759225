# The batches had another table of labels than the step

**Found by** an independent test.

**How it showed.** A class weight went to another class, with exit code 0.

**Cause.** Each process had its own hash seed, and only one row of a lazy leaf was compared.

**Fix.** The command starts again with `PYTHONHASHSEED=0` unless the user has set one, and so do its helpers. For a feed, up to 256 rows of the first batch and 32 examples of each dataset are compared. Fingerprints could not be, since the command may round floats differently.

**Test.** `tests/runtime/test_two_builds.py`.

**Cost.** One more start of Python, and each machine loads those rows once.
