# `--hosts` takes `alpha:8` and `node[01-02]` for names

**Found by.** A test of odd input.

**How it showed.** The command said that such a host gives no answer, or that there were too few hosts.

**Cause.** Colons and brackets were allowed anywhere, for the sake of IPv6 addresses and `ssh://` URLs.

**Fix.** Elsewhere they are refused, with what to write. `alpha:8` is not read, since the number could be a port or a count of workers.

**Test.** `test_the_hosts_of_mpich_and_slurm_are_refused` in `tests/deploy/test_surroundings.py`.

**Cost.** None.
