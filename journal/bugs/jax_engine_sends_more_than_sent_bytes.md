# The jax engine sent more than `sent_bytes`

**How it showed.** `measured_sent_bytes` was 5 to 8% over `sent_bytes` for the decoder, and over twice as much for tiny arrays.

**Cause.** Neither figure was the payload. `sent_bytes` came from the native engine's geometry, but JAX's collectives also carry padding, and the checksums are compared in one. `measured_sent_bytes` was TCP's count, with Gloo's headers and our frames, where the native engine counts only payload.

**Fix.** `sent_bytes` is counted from the module's own collectives, as it was for accelerators (`backends/jax/traffic.py`). The worker counts the payload of each message that Gloo writes (`native/gloo/frames.cc`). The two share no code.

**Test.** `test_the_jax_engine_counts_the_padding_and_the_checksums_that_it_sends`, and the engine's first test now demands equality. Of some 90 fuzzed programs on the oldest and the newest JAX, all with static control flow gave equal figures, but for two that send nothing (see below).

**Cost.** One more walk over the module when planning; not measured. Nothing less is sent, and headers still travel, as on the native engine.

**What failed.** XLA drops a comparison whose terms are constants, as before a counted `while` that starts a program, or on the newest JAX in a program with no messages, so the figure can be 16 bytes too high for each. `machine_sent_bytes` and the report's list of transfers still come from the geometry. `test_the_jax_engine_counts_all_that_leaves_a_machine` is expected to fail.

**Since then** `machine_sent_bytes` [is counted in the same way](k42_machine_sent_bytes_is_too_low.md).
