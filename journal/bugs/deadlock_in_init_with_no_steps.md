# A deadlock in `init` was not found while no step was due

**How it showed.** In `deadlock_in_init_with_no_steps.py` one worker finished `init`, and the other waited in it for ever. Nothing aborted in 60 s.

**Cause.** A worker that waited for its first step to be granted did not count as stalled.

**Fix.** A worker says when it has its state. Until a generation's first step is granted, getting the state is judged as a step is. If every worker has it, there is no stall.

**Test.** `test_a_deadlock_before_the_first_step_is_found_although_no_step_is_due`, in the simulator.

**Cost.** The protocol has a new message, `HasState`, and `Stall` a new field.
