# A decayed entry in a copy of the log was never mended

**Found by** an independent test.

**How it showed.** One bit flipped in log-copy.sqlite. After 250 more steps and the loss of one domain, a kept step was gone.

**Cause.** Only what the latest commit needs was verified.

**Fix.** Every 10 s, and as a run ends, the leader sends the checksums of etcd's entries. Each machine reads its copy past the cache, and gets again what differs. `restore` names the kept steps that no copy has.

**Test.** "nothing is scrubbed" among the mistakes of tests/simulation/test_log_copies.py, and `test_a_restoration_names_the_kept_steps`.

**Cost.** One message to each machine for each 256 entries, paced to about 2% of the time.
