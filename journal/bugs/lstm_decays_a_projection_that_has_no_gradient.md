# An LSTM's projection got zeros for no gradient

**Found by** an independent test, in unreleased code.

**How it showed.** With one time step and a loss on the cell alone, AdamW decayed `weight_hr`, which eager PyTorch passes over.

**Cause.** The loop is one node of autograd, which gives every weight a gradient. With more steps, every weight has one in eager PyTorch too.

**Fix.** One time step needs no loop, and goes through PyTorch's own code.

**Test.** `test_a_projection_that_one_time_step_does_not_need_has_no_gradient`.

**Cost.** None.
