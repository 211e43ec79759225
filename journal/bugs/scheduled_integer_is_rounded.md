# A scheduled integer above 2^24 was rounded

**Found by** an independent test of the PyTorch fixes.

**How it showed.** `tokens % 2` was always 0.

**Cause.** Every setting travelled as one float32.

**Fix.** A setting that holds whole numbers travels as three, whose sum is exact. Doing that for all settings lost, since every run with `OneCycleLR` would then have other data. A schedule may now also have several optimizers, and change a sign that the step has not tested.

**Test.** The jobs under "Schedules" in `tests/torch/sharing_jobs.py`.

**Cost.** A run with such a setting needs `--allow-change data,program` once.
