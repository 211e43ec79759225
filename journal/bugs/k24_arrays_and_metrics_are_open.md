# A message between workers can be altered together with its checksum

**Found by.** A reading of the known limits.

**How it showed.** A proxy between two workers changed an element and computed the checksum again. The collective returned, with no fault. Gloo's frames could be forged in the same way.

**Cause.** Only the handshake used the secret. XXH3 takes no key.

**Fix.** Both engines use AES-GMAC in place of XXH3, in the same 8 bytes (`native/common/mac.h`). Each direction of each connection has its own key, from the secret and both challenges.

| Option | Verdict |
|---|---|
| XXH3 with a secret seed | It costs nothing, but is not a MAC, and promises nothing against somebody who sees its outputs. Not built |
| GMAC from the OpenSSL that Python uses | Chosen. `openssl speed` gives 17 GB/s for GHASH here |
| AES-GCM | 12.5 GB/s, and long runs could no longer be sent straight from their arrays. Not built |

Gloo needed two more changes. It used to get a damaged frame at once, while a monitor reported the damage later. The program's own checksum covered that gap, but can be forged. Now the
end of such a frame is withheld. And a frame's size has its own MAC, since a larger one would put the check off until after the message.

**Still open.** Arrays are not encrypted, so the reproduction, which only reads, still succeeds. NCCL's messages have no MAC, nor do those by which the jax engine's workers exchange addresses.

**Test.** `test_a_message_is_refused_if_it_was_altered_together_with_its_checksum` in `tests/backends/transport/test_checksums.py`, and `test_on_gloo_no_call_returns_a_frame_whose_checksum_was_made_without_the_secret`
in `tests/runtime/test_pool_aborts.py`. Another compares the tags with those of `cryptography`. `test_arrays_cannot_be_read_on_the_wire` is expected to fail.
Two tests had imitated NCCL by ignoring the frames' reports. They now turn the frames off.

**Cost.** About 1 kB more for each connection. `benchmarks/collectives.py --data 2 --model 1 --per-machine 1 --variants default` gave these milliseconds, in three alternating runs on a busy machine:

| Case | 1bebcaf0 | With GMAC |
|---|---|---|
| A decoder layer, 23 MB | 31.1, 27.1, 31.5 | 33.5, 26.1, 25.3 |
| All-reduce of 4 kB | 0.067, 0.071, 0.077 | 0.056, 0.063, 0.065 |
| of 1 MB | 0.47, 0.80, 0.57 | 0.69, 0.71, 0.49 |
| of 17 MB | 18.8, 18.5, 16.1 | 20.1, 18.3, 25.6 |

On an idle AMD EPYC the cost is plain. In three alternating runs, the all-reduce of 17 MB took 15.6, 12.3 and 12.4 ms, against 12.0, 8.0 and 8.1 with 1bebcaf0. One of 1 MB took 0.57 to 0.60 ms, against 0.51 to 0.67.
