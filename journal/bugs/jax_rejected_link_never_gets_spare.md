# A firewall on the jax engine ended the run, and the job was blamed

**How it showed.** `jax_rejected_link_never_gets_spare`: one machine's connections are reset, and ten "hangs" follow. The review
suspected the same of a firewall that drops only the ports which Gloo chooses. That was true: exit code 1 after ten hangs.

**Cause.** A refused probe counted as a sign of life, because a worker listened only once it began to connect. Sockets that
were still dialling were not watched.

**Fix.** A worker listens before it gives out its address, so a refusal or a reset is silence. A library's socket is watched
from its dial on. Rejections of Gloo's ports alone name no machine, and get [the spare tried](jax_corrupting_link_never_gets_spare.md).

**Test.** `test_a_dial_of_a_library_…` in tests/rpc/test_links.py, and the checker's `rejecting-firewall` on both engines.
`test_a_peer_that_does_nothing_…` there used to expect that a refusal is a sign of life, which was the bug. It now expects the opposite.
A peer that has died is still reported as a crash, at once.

**Cost.** None is known. Not measured.
