# A text in a batch had a first step of other shapes refused

**Found by** the tests of trainers, once their batches had a text.

**How it showed.** "The step leaves `batch[0]` otherwise than with the shapes of batch(0)."

**Cause.** A batch's other objects became roots only after the snapshot of the run's start.

**Fix.** They are noted before it.

**Test.** The case "subclass" of `test_a_run_matches_the_trainers_own`.

**Cost.** None.
