# Annealed noise was refused a new batch size, and JAX's beta stalled one

**Found by** an independent test of the fixes to the feed.

**How it showed.** Exit code 2 for noise with a linear or cosine scale. With `jax.random.beta`, the command took minutes.

**Cause.** Such a scale fails or turns far beyond the run's end. The experiment ran JAX uncompiled, where a gamma draw loops over its elements.

**Fix.** Noise whose batches differ only by a factor needs no far batch. Each of JAX's draws is compiled.

**Still open.** Noise that the job caches is refused. Changing its seed [spoilt caches](experiment_on_seeds_spoils_a_cache.md).

**Test.** `test_computed_rows_go_on_beside_a_source_of_another_size`, which does not time the stall, and `test_noise_that_the_job_caches_is_no_obstacle`, which is expected to fail.

**Cost.** None on the step's path.
