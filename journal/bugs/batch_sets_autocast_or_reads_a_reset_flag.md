# `batch` set autocast, or read a flag that the step resets

**Found by** an independent test of the PyTorch fixes.

**How it showed.** The run exited with 0 and other weights than eager PyTorch's.

**Cause.** PyTorch keeps its settings in C. And a trial asked only whether the step reads a changed variable, not whether it writes one.

**Fix.** The settings are compared around each call of the host's code (`settings.py`). A variable that a trial's step overwrites gets a tripwire that the host may replace but not read.

**Test.** The jobs under "Flags and settings" in `tests/torch/sharing_jobs.py`.

**Cost.** None for a step.
