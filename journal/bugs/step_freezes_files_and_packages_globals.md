# A step keeps what it first read from files, the environment and packages

**Found by** an inventory of what was known.

**How it showed.** A step that tested for a file, or counted in a package's global, kept the first answer.

**Cause.** No snapshot looked there.

**Fix.** A file that every step reads is refused. The environment's variables that were read are watched, and so are the plain settings of each module and class that the step reaches. A counter there is state.

**Test.** `step_looks_at_a_file`, `counter_in_an_installed_package` in `tests/torch/hidden_state_jobs.py`.

**Cost.** That of [the wall](../pytorch-wall.md#what-it-costs).
