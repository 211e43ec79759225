# etcd's members call each other through the web proxy

**Found by.** An independent test of what the code assumes about its surroundings.

**How it showed.** With `https_proxy` set, the cluster never had a leader.

**Cause.** etcd inherited the whole environment.

**Fix.** It gets no `*_proxy`, `ETCD_*` or `GRPC_*`, which are the variables that change whom it calls and how. A short list of allowed names would also have dropped those of a preloaded library, such as the one with which the checker makes etcd's disk fail.

**Test.** `test_etcd_gets_no_web_proxy_and_no_flags_from_the_environment` in `tests/deploy/test_surroundings.py`.

**Cost.** None.
