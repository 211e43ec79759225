# Ctrl-C half a second into a command crashed it

**Found by** a test of odd input.

**How it showed.** `check` ended with SIGSEGV or SIGABRT, in 7 of 8 tries just after jaxlib's library was mapped.

**Cause.** jaxlib's compiled module calls Python while it is initialised, and does not survive an exception there.

**Fix.** The commands' handler sends the signal again 20 ms later, for as long as a compiled module is being initialised.

**Test.** `tests/test_interrupts.py`.

**Cost.** None for a step.
