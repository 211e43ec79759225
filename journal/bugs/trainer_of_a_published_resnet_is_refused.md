# A published model with a batch norm was refused

**Found by** an independent test.

**How it showed.** The message spoke of NumPy and `jax.random`. Also `published_resnet_with_a_buffer_of_your_own_is_refused.py`.

**Cause.** The loaded `num_batches_tracked` was taken for a weight that had been drawn outside JAX.

**Fix.** What the job's own code reads from a file does not count as drawn.

**Test.** `test_a_published_model_whose_batch_norms_have_counted_trains`.

**Cost.** None.
