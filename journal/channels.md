# Proving the secret

Every connection must prove the job's secret before anything is read, and control traffic between machines needs TLS.

| option | |
|---|---|
| HMAC challenge on loopback, and TLS between machines | two protocols, of which the one that matters is the one that tests on one machine never use |
| HMAC challenge inside TLS with throwaway certificates | must be bound to the TLS session or it can be relayed, and Python 3.11 has no binding for TLS 1.3 |
| TLS with a pre-shared key | the right tool, but Python has it only from 3.13 |
| mutual TLS, with a key derived from the secret | chosen |

Ed25519 keys are 32 arbitrary bytes and its signatures are deterministic, so all machines make the same certificate
without talking. We wrote no handshake of our own. The certificate is valid from 1960 to 9999, so that a clock jump cannot
cut a machine off. It is shown to anyone who connects, which allows guessing offline; hence secrets under 32 characters
are refused.

asyncio's own server starts a handshake for every connection, without limit. Refusing new ones at a limit would let a few
idle sockets lock everyone out, so we accept by hand and drop the oldest that has proved nothing.

`send` never waits. A coordinator that awaited one paused agent's full socket would miss everyone else's heartbeats.
