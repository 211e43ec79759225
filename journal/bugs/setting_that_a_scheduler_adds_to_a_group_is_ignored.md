# A setting that a scheduler adds is ignored

**Found by** an independent test of the PyTorch front end.

**How it showed.** `group.get("lr_scale", 1.0)` always gave 1.

**Cause.** Only the settings that existed at step 0 were compared, on a copy of the optimizer.

**Fix.** The scheduler has the real optimizer, so the wall sees a new setting, and refuses it if the step reads it.

**Test.** `scheduler_adds_a_setting`, `scheduler_notes_something_in_a_group` in `tests/torch/stateful_jobs.py`.

**Cost.** That of [the wall](../pytorch-wall.md#what-it-costs).
