# A GPU run could not be resumed without `--target`

**How it showed.** A resume or a `--plan` for GPUs passed every check, and then ended with exit code 1 and advice about an agent's
`--engine`. Script: `gpu_plan_without_target_flag_fails`.

**Cause.** The command starts its agent before it reads the run, and chose the engine from the flags alone.

**Fix.** The engine follows the target that the run or the plan brings. If that is not the one that was guessed, the command
starts its agent again.

**Test.** `tests/runtime/test_accelerator_workers.py`: `test_a_resume_takes_the_target_and_its_engine_from_the_run`.

**Cost.** In that case the agent's start no longer overlaps compiling.
