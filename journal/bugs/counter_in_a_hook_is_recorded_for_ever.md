# A counter in a hook's object is recorded for ever

**Found by** a review of the fixes for Python's state.

**How it showed.** The command never began to compile.

**Cause.** A new counter starts the recording again, and is found by its path. That held the hook's number, or an `id`, which were others after each `make`.

**Fix.** Hooks are numbered alike in each attempt, and an `id` among a dict's keys is named by its object. A counter that still moves is refused.

**Test.** `counter_in_a_hooks_object` in `tests/torch/hidden_state_jobs.py`.

**Cost.** None.
