# Threads that connected to etcd at once corrupted the heap

**How it showed.** In an independent review, eight threads shared a client and kept reconnecting. The process died with "double free or corruption" in two tries of two. It was not seen in a run.

**Cause.** The priority token came with one TLS context for all of a client's connections. urllib3 loads the key into the context on each connection, while another thread may be using it.

**Fix.** Each connection has a context of its own, as before the token.

**Test.** `test_each_connection_to_etcd_has_the_priority_token_and_a_tls_context_of_its_own`.

**Cost.** `meshcut[etcd]` names urllib3, which etcd3gw already needed.
