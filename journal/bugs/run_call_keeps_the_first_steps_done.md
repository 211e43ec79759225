# Run call keeps the first steps done

**Found by** an independent test of `run.call`.

**How it showed.** A called function that read `run.steps_done` always saw its first value.

**Cause.** Only properties of the user's classes were followed.

**Fix.** The values of the properties of a run that the code names are hashed.

**Test.** tests/api/test_open_readings.py, test_a_function_sees_the_steps_that_are_done.

**Cost.** Not timed. The walk before each call visits a few more functions.
