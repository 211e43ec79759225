# What a skipped step would have made was NaN, or ended the run

**Found by** an independent test of the PyTorch fixes.

**How it showed.** A hook that stored a norm ended the run at step 1, and so did NAdam or any optimizer of the user's with lazy state.

**Cause.** Undoing by snapshot cannot select between None and a tensor.

**Fix.** Such a step is recorded again with the change undone, and so is a step from each state of Python's that this leads to (`skipped_steps.py`). The program selects among the recordings. Where nothing reads the difference, it gains nothing.

| Tried or weighed | Why it lost |
|---|---|
| NaN in place of a scalar that is absent | That was the first fix. `hasattr` and `is None` then went the other way, with exit code 0. |
| Running the optimizer twice inside `scaler.step`, with and without its state | It is right inside the optimizer, but not for the code around it. |
| Not calling the optimizer in the second recording | Every weight would get a second select, also in a job whose hook only logs. |

Adam's absent state is still taken for zeros, unless the user's code looks at `optimizer.state`. It follows eight states, which is enough for three optimizers with lazy state. A run that comes to a ninth ends with an error. Each further optimizer would treble the recordings, and the program with them: 26 for three, and 80 for four.

**Test.** The jobs of `tests/torch/skipping_jobs.py`.

**Cost.** Such a job is recorded three more times for one optimizer. Others pay nothing.

**Three optimizers failed only in a fresh process.** A lazy import in the first recording ran an import hook, whose global was then among the registries. That made equal states look different, and used up the eight. `changes_between` now leaves out the roots that only one snapshot has come upon, for all who compare. `test_three_lazy_optimizers_may_skip_their_first_steps` shows it. The test for four is expected to fail.
