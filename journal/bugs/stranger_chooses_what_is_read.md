# A stranger could choose the weights, the tokens or the plan

**How it showed.** An independent review found that paths which are only read went unchecked. With `--init-from /tmp/w.safetensors`, whoever made that name chose the run's weights.

**Cause.** The check of ownership covered only what is written or run.

**Fix.** It now also covers `--init-from`, on every machine, `TokenFiles`, `--plan`, a target, and the run that `status`, `export` or `serve` reads.

**Test.** `test_nothing_is_read_from_where_a_stranger_could_have_put_it`.

**Cost.** A colleague's weights, data or run directly under a public directory need `MESHCUT_TRUSTED_USERS`, and those in a directory of mode 777 are refused. The refusals say so.

**What failed.** Two exceptions stay, each with a test that is expected to fail. No fix was built for either. A job's own code can open files from native code, which no audit hook of Python's
sees. And a user's own `jax.distributed.initialize` has opened its port before Meshcut is first called, in processes that share no secret.
