# Another user deletes every commit through etcd

**How it showed.** In `stranger_deletes_every_commit_through_etcd`, a user with no secret added one key to `meshcut etcd DIR`, and
the owner's next command collected all five commits.

**Cause.** etcd had TLS only on request, and the documents showed `http://` first. An entry's checksum has no key.

**Fix.** Members and clients derive a certificate authority from a secret file, and issue certificates to themselves in memory, so
no disk and no further copying is involved. A trial cluster makes its own secret. The one function that makes a connection refuses
an endpoint without TLS and a client certificate, unless the network is trusted. A waiting member's port has the same TLS. The log holds each member's URL, so data that was written without TLS is refused with the advice to
give `--trust-network`, rather than left to stall. The checker now runs etcd with a secret; its trap for a send to etcd had to
learn that OpenSSL calls `write`.

**Test.** `tests/commits/test_etcd_security.py`, in which uid 65534 tries every kind of port with no TLS, no certificate and a
certificate of its own. The other tests of etcd now use the secret too.

**Cost.** The default has changed: existing clusters without TLS, and their runs, need `--trust-network`, and cannot be converted.
`etcd.json` may have a key `secret_file`. The time for TLS was not measured. With a directory of certificates, each command first calls every member
without one, and refuses an etcd that answers. That takes 2 s for each member that is silent.

**The campaign with TLS.** `python -m checker campaign --layouts local,local-spare` ran once with the safe default, after the priority token and the fix to a second founding.
It had 89 faults in 20 runs, the loss and return of etcd's members among them, and no violation.
