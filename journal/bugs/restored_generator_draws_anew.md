# A generator that is put back draws anew

**Found by** an independent test of fine-tuning.

**How it showed.** A state from `make` that each step restored gave new numbers each time. Two generators with one seed drew the same, though `make` had advanced one.

**Cause.** Generators were told apart by their seeds alone.

**Fix.** Each step has its own upper half of the seed, which does not affect the draws. Generators go by their states.

**Test.** `test_generators_go_by_their_states` in `tests/torch/test_python_state.py`.

**Cost.** None.
