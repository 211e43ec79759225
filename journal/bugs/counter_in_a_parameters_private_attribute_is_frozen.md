# A counter in a parameter's private attribute is frozen

**Found by** an independent test of the PyTorch front end.

**How it showed.** `if p._updates % 4 == 0` was never true.

**Cause.** The walk skipped a tensor's attributes that begin with an underscore. It also missed the members of sets and enums, read-only views, the loops of generators, open files, buffers in C, and objects in a batch.

**Fix.** The walk looks into all of those. An object that hides a changing state is refused when it is used.

**Test.** `counter_in_a_parameters_private_attribute`, `counter_that_only_a_set_holds`, `iterator_that_hides_its_state` in `tests/torch/hidden_state_jobs.py`.

**Cost.** None for a step.
