# A step that rewound its generator still drew new numbers

**Found by** an independent test.

**How it showed.** A projection that is fixed in eager PyTorch, by `set_state`, a later `manual_seed` or `clone_state`, was another in each step.

**Cause.** Each step's draws get that step's key, wherever the last step has left the generator.

**Fix.** A generator whose first place a step has drawn from must end the step further on in the same stream. Any other step is refused, with the advice to seed before the draw.

A second test (`draws_that_are_rewound_after_others_do_not_come_again`) rewinds only a step's last draws, which the next step repeats in eager PyTorch. That is refused if the first rewound draw has the distribution or the size of the step's first one. Refusing all would refuse every step with dropout that ends by sampling under `fork_rng`, where the overlap is an accident of the device's generator. Giving those draws the next step's key was weighed, but which they are shows only when the step has ended, so it needs a second recording, and the same in `check`.

**Test.** `test_a_step_whose_draws_the_next_would_repeat_is_refused` and `test_a_step_whose_last_draws_the_next_would_begin_with_is_refused`.

**Cost.** A step whose only draws are inside `fork_rng` is refused even if `batch` would move the generator on.
