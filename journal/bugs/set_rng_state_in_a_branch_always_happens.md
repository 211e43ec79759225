# `set_rng_state` in a branch always happened

**Found by** an independent test of the observed branches, also as `else_branch_does_not_replay_its_draws`.

**How it showed.** A later draw repeated an earlier one in every step, whether or not the branch was taken.

**Cause.** A branch may move a generator on, and only its seed was compared.

**Fix.** A branch that moves a generator is refused if it ends, or began, at a place that the step has drawn from.

**Test.** `rewinds_the_generator` and `replays_a_draw_in_either_branch` in `tests/torch/test_branch_effects.py`.

**Cost.** None.
