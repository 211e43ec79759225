# On GPUs a flipped bit was found late in a step that ran slower than predicted (partly open)

**How it showed.** On stand-ins with Gloo's frames switched off, a step that was predicted to take under a second took minutes on a slow link. A bit that flipped in its first message was found at its end.

**Cause.** The devices reported progress after every 0.25 s of predicted work, but compared checksums only after every 4 s. So the reports kept a damaged step alive, and a step 2.5 times as slow as predicted missed the 10 s.

**Fix.** An accelerator compares before every report that follows a message, and in every trip of a loop that reports and communicates (`backends/jax/reports.py`). So the next report shows the damage, and if none comes for 6.5 s the step is aborted as a hang. Neither rests on the prediction.

An independent review found two kinds of report that still came without a comparison. A long loop in the test of a `while` reported before the decision at which the devices compare, and kept a damaged step alive for as long as it ran. And a pipelined scan's main body did not know of the messages that are spread over it, so a slow layer compared only at its start. Both now compare.

**Test.** `test_on_gpus_damage_is_found_in_time_in_a_step_that_is_far_slower_than_predicted`, and the three tests `test_a_gpu_compares_…` in `tests/backends/test_xla_reports.py`.

**Cost.** One all-reduce of 8 bytes over the whole mesh at each such report, which is one for each layer of a scanned model whose loop takes over 0.25 s. It must wait for the messages before it. Not measured, since there is no GPU.

**What failed.** Bytes that move through sockets count as progress too, or a slow link would abort. So where NCCL uses sockets, one message of over 10 s still hides its damage until it ends, and `test_without_gloos_frames_as_on_gpus_damage_is_found_in_time` is still expected to fail. Two cures were worked out, and not built:

- Cutting messages into compared pieces. For the promised 10 Mbit/s, eight GPUs on a machine could each send about 1 MB between comparisons. That is over 100,000 collectives of the whole mesh in a step of the 18B decoder, on every link, however fast.
- Framing NCCL's sockets as Gloo's are. That rebinds the imports of a library which has never run here, so nothing could test it, and a mistake would stop every run on GPUs.
