# Orbax could not read some exports

**How it showed.** `orbax_export_cannot_be_read_back`, with a leaf named `checkpoint`. So did a backslash in a name, and
destinations such as `a.__lock` and `a.orbax-checkpoint-tmp`.

**Cause.** The list of names that Orbax reserves was incomplete, and no list can be complete.

**Fix.** The draft is opened with Orbax under its final name, and must show every leaf with its shape and dtype. Names that are
known to fail are refused before the work. Of 41 odd names, safetensors read back all that can be saved; a header over its limit
of 100 MB is now refused.

**Test.** `test_an_export_that_orbax_could_not_read_is_refused`, and the test after it.

**Cost.** Each array's metadata is read once. Not measured.
