# `lax.rng_uniform` started again after a resume

**How it showed.** In `rng_uniform_restarts_on_resume.py`, a resumed run drew its first numbers again.

**Cause.** The primitive counts inside the loaded executable, which no commit holds. It has no rule, so a small one ran
whole.

**Fix.** The importer refuses it, also inside a jaxpr that it keeps, and names `jax.random.uniform`. It cannot be run
rightly, since it has no key.

**Test.** `test_numbers_from_hidden_state_are_refused` in `tests/frontend/test_from_jaxpr.py`.

**Cost.** Programs that use it no longer run.
