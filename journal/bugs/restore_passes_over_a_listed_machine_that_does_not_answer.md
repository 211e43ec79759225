# `restore` passed over a listed machine that did not answer

**Found by** an independent test.

**How it showed.** A spare had taken over. With its `serve` not yet up, `restore` put back step 40 of 100, and the resume deleted step 100.

**Cause.** Only the machines of the old copy's placement counted, and a silent address was dropped.

**Fix.** A listed address that is silent is a doubt, whatever the copies know. The log also keeps a roster: see [the latest log](../latest-log.md).

**Test.** "a silent address is passed over" among the mistakes of tests/simulation/test_log_copies.py.

**Cost.** An operator who lists a lost machine must take it off the list.
