# The ports of a user's own `jax.distributed.initialize` take no secret (open)

**How it showed.** `test_the_users_own_coordination_service_answers_no_stranger` is expected to fail.

**Cause.** The user's script opens those ports before Meshcut is first called, in processes that share no secret.

**Fix.** None was kept. [Security](../../docs/security.md#what-is-left-open) says how to close the coordination service on JAX 0.12.2.

**What failed.** Four things were tried on two processes.

| Attempt | Result |
|---|---|
| Shutting the service's listener down once all processes have joined, as `meshcut.jit` could | It would pass the test. But a stranger who had connected before was still answered, and a script can run for minutes before its first call. |
| Also resetting the connections that the service had, since nothing says which is a stranger's | Both processes aborted. |
| JAX 0.12.2's own mutual TLS, with the files of `meshcut etcd --make-tls` | Neither stranger was answered, and the processes ran. But only the caller of `initialize` can ask for it, JAX 0.10.2 lacks it, and each process still had Gloo's port open. |
| Wrapping jaxlib's constructors of the service, its client and Gloo, so that the user's `initialize` gets the workers' gates | With one secret, both processes summed rightly and the service answered no stranger. But a script that initializes first stayed open. With two secrets, as on machines that share no home, both aborted in `initialize`. Importing Meshcut would break such scripts. |

**Cost.** None.
