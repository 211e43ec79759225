# Going back with too few steps gave up commits

**Found by** an independent test of saved state.

**How it showed.** `--from-step 40 --steps 10` deleted steps 60 to 100, and exited with 0.

**Cause.** Any `--steps` up to the commit's counted as nothing left to do.

**Fix.** It is refused. `--steps 40` still goes back without a step, which is how one goes back before `meshcut.open`.

**Test.** `test_a_commit_keeps_its_own_config_and_is_gone_back_to_with_its_own_job` in `tests/runtime/test_commits_record.py`.

**Cost.** None.
