# An export that waited five minutes called its commit damaged

**Found by** an independent test of saved state.

**How it showed.** An export was cut off for 325 s, and its commit was collected.

**Cause.** A pin lived 300 s and a reader waited 600 s. The reader trusted its pin, and did not ask the log.

**Fix.** A pin outlives the wait, and the log is always asked whether the step was retired. A pin whose first write is refused is tried again.

**Test.** `test_a_reader_whose_pin_has_expired_is_told_that_its_step_was_retired` and `test_a_pin_that_is_refused_at_first_is_taken_later`, in `tests/cloud/test_store.py`.

**Cost.** An export that is killed on another machine keeps its commit for 12 minutes, not 5.
