# `batch["flag"] is True` was always false

**Found by** an independent test of PyTorch jobs that keep Python state.

**How it showed.** With exit code 0, step 21 had the loss 0.752, and eager PyTorch 1.505. `case True`, `np.isscalar`, `singledispatch` and some uses of `type` were wrong too.

**Cause.** The step gets a stand-in for each Python scalar, and no object can intercept `is` or `type`.

**Fix.** `identity.py` traces the instructions of the functions that make such a test. A stand-in was an operand if its count of references falls during that instruction, and the step is then refused with the line. A library may test a flag that all batches share, if the answer was right. `np.isscalar` and `singledispatch` now see the scalar's class.
Recording the step for each value would take 2^n recordings for n flags. Evaluating the operands from the source would run properties twice, and miss the results of calls.
The counting was tried by itself on Python 3.11 to 3.14. 3.12 reports no instruction unless asked beforehand, and 3.14 loads local variables without a reference, so those are looked up by name.
A call of `operator.is_` or `is_not` in the user's code is watched in the same way.

**Still open.** If C calls the test, as in `map(type, values)`, or `is_` has another name, there is no instruction to watch. `test_a_flag_may_be_tested_by_a_function_in_c` is expected to fail.

So is `test_a_float_of_numpys_is_a_float`: NumPy's scalars arrive as tensors, so `isinstance(np.float64(1), float)` is false in the step. Giving the step a Python float's stand-in for an `np.float64` was tried, and made that true. But it changed the program of a job that only multiplies by the number, so its stored runs would not resume. And a step that calls `rate.to(device)`, which runs today, ended with an `AttributeError`.

**Test.** `test_a_test_that_a_stand_in_would_answer_wrongly_is_refused` and `test_any_other_use_of_a_scalar_matches_eager` in `tests/torch/test_batch_parts.py`.

**Cost.** Recording a Llama of eight layers took 4.9 to 8.4 s in six runs on a busy machine, against 4.7 to 7.8 s. The compiled step is the same. A first version, which watched every Python function, took 40% longer.
