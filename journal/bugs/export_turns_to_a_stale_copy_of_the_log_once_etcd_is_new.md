# An export turned to an old copy of the log once etcd was new

**Found by** an independent test.

**How it showed.** With an empty etcd, `export` gave step 40 of 100 from its own disk's copy.

**Cause.** `--from` was demanded only while etcd was silent.

**Fix.** One verdict serves every kind of loss. Without a list, the copies count only if every machine that they name vouches for its own.

**Test.** "an old copy needs no list" among the mistakes of tests/simulation/test_log_copies.py.

**Cost.** With a secret, an export first asks each machine of the roster how far its copy goes. A machine that drops packets adds 5 s.
