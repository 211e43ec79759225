# Diffusers' `EMAModel` was refused

**Found by** an independent test, as a lead.

**How it showed.** "Python looks at a counter here", at the `min` in its decay.

**Cause.** `min` and `max` took a number of the state only in the user's files and in optimizers.

**Fix.** They also do in the module of any library's class that keeps such a number.

**Test.** `test_the_average_of_diffusers_is_saved`.

**Cost.** None. PyTorch's `AveragedModel` under an `if` is still refused, since it calls `bool` on its counter.
