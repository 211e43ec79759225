# A new shape forgets what the first step noted

**Found by** an independent review of the design.

**How it showed.** A weight ended at 0.34, and eager PyTorch's at 0.75.

**Cause.** Each shape was recorded from a fresh `make`.

**Fix.** All shapes are recorded from one `make`, in order, and share one state.

**Test.** `first_step_notes_its_size`, `step_compares_with_the_size_before` in `tests/torch/stateful_jobs.py`.

**Cost.** None for a step.
