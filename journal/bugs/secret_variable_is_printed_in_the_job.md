# A secret variable is printed in the Job

**Found by.** An independent test of the launchers.

**How it showed.** `--env MESHCUT_HF_TOKEN` put the value in the Job and in its dry run. It was in `hosts.json` too.

**Cause.** A prefix alone decided what is public.

**Fix.** One function decides, and whatever `--env` names is secret.

**Test.** `test_whatever_env_names_is_secret_in_a_manifest` in `tests/deploy/test_surroundings.py`.

**Cost.** None.
