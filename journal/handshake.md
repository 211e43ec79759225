# Why workers do not authenticate each other with TLS

**The problem.** Meshcut has two ways to prove the job's secret: mutual TLS in `rpc/`, and an HMAC challenge and response
between workers. A review proposed using TLS for the workers' handshake too, and then going on in the clear, to save about
60 lines and one protocol.

**What we measured.** Python's `ssl` module with the job's real certificate, on non-blocking sockets, against the present
handshake on 8 ranks. The figures are processor time on a loaded machine, from one run each; the gaps are far beyond the noise.

| | HMAC | TLS 1.3 |
|---|---|---|
| one connection, both ends | 0.46 ms, with the channel's set-up | 5.1 ms, the handshake alone |
| a worker's share of a recovery, with 42 connections (computed) | 10 ms | 107 ms |
| the same with an all-to-all over 512 workers, in one queue (computed) | 0.12 s | 1.3 s |
| 1,024 strangers that each send three bytes | not measured: a socket and a task each | 48 MB |

**Why HMAC stays.** A whole recovery takes about 0.1 s on a small mesh, so TLS would double it. Worse, a stranger could
push a worker 48 MB over a memory bound that is a promise. A lower limit on handshakes does not help, because 511 real
peers may dial at once and would then push each other out. We stopped at these measurements, and did not build the rest.

The handshake is 30 lines of `hmac`, with tests for a wrong secret, a replay and garbage. TLS with a pre-shared key has
no signatures to compute and might change this decision, but Python has it only from 3.13.
