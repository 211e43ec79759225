# Machines with different builds aborted step 1 for ever

**Found by** an independent test of upgrades.

**How it showed.** An agent of 5a508dc6 joined a leader of 029b973c. The run repeated "the agent on b is gone" at step 1, and the agent printed nothing. Both builds call themselves 0.2.0.

**Cause.** The tenth field of `Grant` had changed its type. The agent could not decode its first grant, took that for a broken connection, and dialled again. Admission compared only numerics, which were equal.

**Fix.** A build is a hash of the package's Python source (`builds.py`), which `Hello` and `Welcome` carry. An agent or a standby of another build exits with 2 before it writes anything. An agent
passes over such a coordinator while it has others, so that one stray standby does not end them all. At first only one that had joined did so, and an independent test found that such a standby then turned every spare away. An older agent compares no builds, so it is sent numerics that it refuses.

**Options that lost.** A protocol number needs somebody to raise it. A hash of the messages' types misses a change of meaning, and all that workers tell each other. Compiled files differ between Pythons.
A hash for each process, and not for each command, would end a run whose agent restarts after any edit of a shared checkout.

**Not covered.** Builds that differ only in C++, unless `KERNELS_VERSION` differs. An install that is replaced under a running command, whose agent or coordinator then restarts. A standby with no workers
from before this fix is not refused itself. Agents name it and do not work for it, so if it takes the lead, as it did from a leader that lacked machines, the run waits until it is stopped.

**Tests.** `tests/runtime/test_builds.py`.

**Cost.** 50 ms once in a command, to read the source. Builds that differ in any line of Python no longer mix, even if they could have. So a spare that is started after an upgrade is refused.
