# One seed gave `make` and the step other numbers

**Found by** an independent test.

**How it showed.** `make` subtracted a seeded matrix, and the step drew it again and added it. They did not cancel, and the run exited with 0.

**Cause.** `make` draws from the run's key or in PyTorch, and a seeded step from a fixed key.

**Fix.** A step's draw with the generator's place and the shape of one in `make` is refused, with the advice to keep it in a buffer.

**Test.** `test_a_step_that_would_draw_the_numbers_of_make_again_is_refused`.

**Cost.** Two draws that share a seed by accident are refused too.
