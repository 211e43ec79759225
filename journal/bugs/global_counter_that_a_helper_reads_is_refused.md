# A counter that two functions name was refused

**Found by** an independent test. 0.2.0 trained the job.

**How it showed.** "The step computes something else for batch(0)", for a global that the step advances and a helper reads. So did a `nonlocal`.

**Cause.** A variable was known by the function that reached it, so it became two leaves, and the check renewed one.

**Fix.** It is known by its namespace or its cell. 0.2.0 saved it as `kept/count~1`, and a state that has that name keeps it.

**Test.** `test_a_counter_that_two_functions_name_is_one_leaf`.

**Cost.** None.
