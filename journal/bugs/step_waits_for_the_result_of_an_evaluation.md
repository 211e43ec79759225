# A step waits for the result of an evaluation

**Found by** a review of the fixes for Python's state.

**How it showed.** A step or a scheduler read a variable in which an evaluation left its loss, and always found the first value.

**Cause.** What an evaluation changes is discarded, without a word.

**Fix.** Such a job is refused.

**Test.** `test_nothing_may_wait_for_the_result_of_an_evaluation` in `tests/torch/test_python_state.py`.

**Cost.** One more recording of the step, if an evaluation keeps a result.
