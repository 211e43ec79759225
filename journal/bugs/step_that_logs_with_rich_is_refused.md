# A step that logs through Rich was refused

**Found by** an independent test of the clients.

**How it showed.** `log.info(...)` with a `RichHandler` got "The step changes `rich.style._id_generator` each time". The release trained that job.

**Cause.** The fix for [packages' registries](step_counts_where_no_snapshot_looks.md) took in the data of every function that ran.

**Fix.** A library's function adds none if it runs for `logging`, or for a line of the user's that only prints or logs. If other code of the step names the same data, it still counts.

loguru was reported too, as refused for `now()`. With loguru 0.8.0 in a `site-packages` folder, steps that log to the terminal and to a rotating file match eager PyTorch. A package in any other folder counts as the user's code, which may not read a clock.

**Test.** `step_logs_and_prints_through_a_package_that_keeps_a_history` in `tests/torch/sharing_jobs.py`.

**Cost.** None.
