# A second `meshcut.open` trains the first one's configuration

**Found by** an independent test of clients.

**How it showed.** A sweep changed a variable of the environment, or a JSON file, that the job's file reads at its top, and opened a new run. The step kept the first value. Likewise `b/job.py`, opened after `a/job.py`, trained with a's `config.py`, and so could a later `meshcut.train`. All exited with 0.

**Cause.** `open` is the only call that runs a job's file in the caller's process. `plan`, `check`, `train`, `evaluate` and `replay` start a fresh one, and `export` runs none. The file's `build` was cached by its text, its modules stayed in `sys.modules`, and its folder stayed first on `sys.path`, which a fresh process inherits.

**Fix.** Each `open` runs the file again. `job/earlier_jobs.py` notes the modules and the entries of `sys.path` that it adds. The next `open` forgets those modules whose names now lead to another file, or that have been edited, with those that import them. A fresh process does not get other jobs' entries. If the caller has itself imported another file under the name of a module beside the job, `open` refuses.

**Not done.** Importing all of an earlier job's modules again would also renew one that reads the environment. But the caller may have imported it since and assigned to it, which would be lost with no word, and registrations in a model's module often cannot be repeated. So such a module keeps its first values, as in any Python program.

**Tests.** `tests/api/test_open_again.py`.

**Cost.** A job's file runs once for each `open`, which also notes the values of the job's modules. Nothing on the step's path.

## Two regressions of that fix

**Found by** an independent test of the fix. After a comment was edited in `pkg/util.py`, the whole package was imported again, so the caller's `pkg.config.RATE = 5` was lost with no word. And a registration at the top of a job's file failed the second `open`.

**Fix of the first.** `job/callers_use.py` tells whether the caller holds a module or has changed its values, and `open` refuses to replace such a module. The job's own module may be held, but an assignment to it is refused.

**Failed attempt at the second, which is open.** The file's earlier run served if running it again failed or the caller held its module, unless something that it had read had changed. Comparing the whole environment refused a second `open` after `import torch._dynamo`. Noting only the variables that it read failed too, since importing PyTorch lists them all. And a configuration that `build` read through `functools.cache` was stale, with exit 0. Each could be patched, but what a file depends on cannot be known in full, and each gap is a wrong answer. So the registration stays a loud failure: `test_a_file_that_registers_a_class_opens_twice`.

**A third, found by the next independent test.** Globals that the file's own code fills were taken for caches, so `job.configure(5)` between two opens was lost. And a sweep was refused, because its batches had filled a cache after its values were noted.
Such globals are now exempt only while the run is open, and are noted again as it closes. So a caller who fills one afterwards, even by a look at the data, is refused.

**Open.** A setter that the caller calls while the run is still open passes for a batch's doing. A change inside a container of over 10,000 items or a framework's object is not seen.
`test_a_value_given_to_the_jobs_setter_is_kept_or_refused[during]` and `test_the_caller_may_fill_a_jobs_cache_between_two_opens` are expected to fail. The fix stays, since a sweep that trains its first configuration is commoner.
