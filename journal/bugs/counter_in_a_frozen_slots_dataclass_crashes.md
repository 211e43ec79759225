# A counter in a frozen dataclass with slots crashes

**Found by** an independent test of the PyTorch fixes.

**How it showed.** `FrozenInstanceError` came from Meshcut.

**Cause.** Slots were written with `setattr`.

**Fix.** A dataclass's are written as its own `__init__` does.

**Test.** `counter_in_a_frozen_dataclass_with_slots` in `tests/torch`.

**Cost.** None for a step.
