# Run call misses values read by a constructor

**Found by** an independent test of `run.call`.

**How it showed.** A called function kept a setting that it read in `__init__` or `__len__`.

**Cause.** Only methods that the code names were followed, and four special ones.

**Fix.** All special methods are followed, and all that override a library's. Constructors count only where the class itself is reached, so that a trainer is not traced for each loss that it logs.

**Test.** tests/api/test_open_readings.py, test_a_method_that_the_code_does_not_name_counts.

**Cost.** Not timed. The walk before each call visits a few more functions.
