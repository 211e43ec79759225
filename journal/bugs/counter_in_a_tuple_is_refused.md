# A number that a step keeps in a pair was refused

**Found by** a probe of ordinary steps, while the counter that two functions name was fixed.

**How it showed.** `group["betas"] = (beta(count), 0.99)` ended with "The step computes something else for batch(0)".

**Cause.** A number in a tuple is replaced by making a new tuple. The leaf was then read back from the old one.

**Fix.** The leaf is the number that was put there.

**Test.** `test_a_counter_may_be_kept_in_a_tuple`.

**Cost.** None.
