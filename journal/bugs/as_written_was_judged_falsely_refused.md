# The model fuzzer called a right refusal false

**How it showed.** `python -m tests.fuzz.models --replay 1010082` reported three false refusals.

**Cause.** The judge was wrong. They had `as_written` alone, which forbids microbatches, and it held against them a plan with `as_written` and `microbatches=3`.

**Fix.** A refusal under `as_written` is compared only with cases that force the same microbatches and stages.

**Test.** Three new rows of `test_a_refusal_is_false_if_another_case_fits_its_cap`.

**Cost.** None.
