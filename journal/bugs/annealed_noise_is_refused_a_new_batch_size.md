# Annealed noise was refused a new batch size, and JAX's beta stalled one

**Found by** an independent test of the fixes to the feed.

**How it showed.** Exit code 2 for noise with a linear or cosine scale. With `jax.random.beta`, the command took minutes.

**Cause.** Such a scale fails or turns far beyond the run's end. The experiment ran JAX uncompiled, where a gamma draw loops over its elements.

**Fix.** Noise whose batches differ only by a factor needs no far batch. Each of JAX's draws is compiled.

Noise that the job cached was refused too, since changing its seed [spoilt caches](experiment_on_seeds_spoils_a_cache.md). A job file that would be refused now gets the experiment a second time, with its own `functools` caches emptied before each batch, if the true batches stay the same without them. The last batch of each experiment is a true one, so no false draw stays behind.

**Still open.** Noise in a cache of another kind is refused, as is cached noise in a job object or a stage of a `Schedule`, whose build is trained on. Admitting every batch that draws at its first making would admit cached labels with noise on them too.

**Test.** `test_computed_rows_go_on_beside_a_source_of_another_size`, which does not time the stall, and `test_noise_that_the_job_caches_is_no_obstacle`, whose dictionary is expected to fail.

**Cost.** None on the step's path.
