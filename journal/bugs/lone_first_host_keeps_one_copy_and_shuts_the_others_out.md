# A lone host's disk is taken for a shared directory

**Found by.** An independent test of the launchers.

**How it showed.** With `--min-workers` and one host up, commits had one copy, and the others could never join.

**Cause.** "All hosts that answered see the mark" is true of any single host.

**Fix.** One host decides nothing, unless another machine sees its mark or the log is in the directory already. The submission is refused, with the silent hosts' names. Every host now leaves a mark, so a directory that only the second and third share is refused too.

**Test.** `test_one_host_alone_does_not_show_that_a_directory_is_shared` in `tests/deploy/test_run_identity.py`.

**Cost.** Such a run starts only once a second host is up.
