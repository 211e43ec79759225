# A date or a `Decimal` that counts looks unchanged

**Found by** a review of the fixes for Python's state.

**How it showed.** A step that advanced one kept its first value.

**Cause.** Two objects of one type were equal if the walk found nothing in them.

**Fix.** An object with a value in C is unchanged only if it is the same one, or says that it is equal.

**Test.** `counter_that_is_a_date` in `tests/torch/hidden_state_jobs.py`.

**Cost.** None.
