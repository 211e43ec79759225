# A flipped bit in a large message on a slow link was found late

**How it showed.** In `flipped_bit_on_slow_link_found_late.py` a word changed near the start of 128 MB at 50 Mbit/s. The abort took 21 s natively, and 43 s on the jax engine.

**Cause.** The native checksum came only at a message's end. The jax engine compares its checksums only between collectives, where predicted time places them.

**Fix.** A native TCP channel repeats its running checksum after every 256 KiB, so no byte is hashed twice. For Gloo, jaxlib's imports of `writev` and `recv` are rebound, and the bytes travel in frames of at most 256 KiB with a checksum in front (`native/gloo/frames.h`). So on CPUs the time to find damage no longer rests on any prediction.

**Test.** `test_damage_is_found_long_before_the_end_of_a_large_message` and `test_on_gloo_damage_is_found_before_the_end_of_its_message`. In both, the rest of the message never arrives.

**Cost.** Both wire formats changed, so all workers of a run need this version. Natively there are 8 more bytes and two more system calls for each 256 KiB. On Gloo each frame costs 16 bytes, two system calls and an XXH3 at both ends, on top of the program's own checksums, which GPUs need and which keep damage out of results. Not measured.

**What failed.** Cutting the jax engine's transfers into compared pieces was not built: it needs a collective of the whole mesh for each piece. NCCL's bytes never pass the host, so GPUs [compare at each report instead](flipped_bit_on_gpus_found_late.md).
