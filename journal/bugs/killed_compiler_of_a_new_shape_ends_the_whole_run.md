# A killed or signalled compiler ended the whole run

**How it showed.** An independent test killed XLA's process during a new shape's compilation, and closed the leader's terminal during another. Every machine exited with 1.

**Cause.** The compiler ignored only SIGINT, and any death of it became a refusal.

**Fix.** It ignores all three stop signals. One that is killed is replaced, once for each module. A second kill still ends the run.

**Test.** tests/backends/test_child_compiler.py.

**Cost.** A module that the machine has no memory for is compiled twice before that is reported.
