# An adapter is exported without a look at its base

**Found by** the review of the known limits.

**How it showed.** An export compares an adapter's base with the one that the run had, but only if that folder is on the exporting machine. Elsewhere it said nothing.

**Fix.** It now warns, which does not mend the case. It does not refuse, since a right export from a laptop would then fail, and the base can as well be replaced just after any export.

**Still open.** A commit of 0.2.0 is exported unproved, with a warning. The proof needs the job, which only `train` has. Asking for `--unproved` would break every export of such a commit, which 0.3.0 promised to open with no flag.

**Test.** `test_an_export_says_that_it_cannot_check_a_base_that_this_machine_lacks` in tests/torch/test_exported_bases.py.

**Cost.** None.
