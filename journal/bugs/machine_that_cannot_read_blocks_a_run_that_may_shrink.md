# A machine that could not read held up a run that might have shrunk

**Found by** an independent test of the core.

**How it showed.** With `--min-workers`, nothing was committed after one machine's mount had died.

**Cause.** Only a failed link set a machine aside.

**Fix.** A recurring fault of the machine itself does too. Crashes and hangs still do not, since the job may be their cause.

**Test.** `test_it_goes_on_without_a_machine_that_cannot_read_the_commit` in tests/simulation/test_resizing.py.

**Cost.** None.
