# A `train` that was stopped as it started did not say that its disk must be kept

**Found by** an independent test of the core.

**How it showed.** SIGTERM 7 s after a restart gave only "Everything that was committed is safe".

**Cause.** Only the agent said what may become of the disk, and it is ended unasked while the command still compiles.

**Fix.** The command says so itself, unless its agent has been drained.

**Test.** `test_a_command_that_is_stopped_as_it_starts_…` in tests/runtime/test_stopping.py.

**Cost.** None.
