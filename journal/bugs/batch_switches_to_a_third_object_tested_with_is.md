# A switch to a third object is ignored

**Found by** an independent test of the PyTorch fixes.

**How it showed.** `stage is STAGES[-1]` never became true.

**Cause.** There was one trial for each type.

**Fix.** Each object that the step can reach by another path gets its own.

**Test.** `batch_switches_to_a_third_object` in `tests/torch`.

**Cost.** None for a step.
