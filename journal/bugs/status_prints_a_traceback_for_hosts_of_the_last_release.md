# `status` printed a traceback for hosts of another release

**Found by** an independent test.

**How it showed.** It could not decode the answer of the Python that hosts.json named.

**Cause.** The releases were not compared.

**Fix.** This machine's Python is tried on such a host. If that has another release too, the message names it.

**Test.** `test_status_names_the_release_of_a_host`.

**Cost.** None.
