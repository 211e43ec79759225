# Three ways round the refusal of a gradient that may be None

**Found by** an independent test of the fix of `max`: `loser_of_max_is_not_none_for_the_steps_own_test`, `sgd_sees_a_gradient_that_max_leaves_as_none` and `backward_in_a_branch_lets_adam_step_the_loser_of_max`.

**How it showed.** `if p.grad is not None: p.mul_(0.9)` decayed the head that had lost, also under plain SGD. A backward pass in a branch lifted the refusal for both branches.

**Cause.** Only reading the gradient's elements was refused, and any later pass made it certain.

**Fix.** Only PyTorch's own code may fetch such a gradient at all. A pass in a branch makes nothing certain, and neither does one that does not add to that leaf.
The same test found a hinge over a reentrant checkpoint refused. The checkpoint's own pass now starts from its node's condition.
It also found `max(a, b) + 0.1 * min(a, b)` refused for two heads. That has [its own entry](max_plus_min_of_two_heads_is_refused.md).

**Test.** `test_no_way_leads_round_the_refusal_of_a_gradient_that_may_be_none`, and the checkpoint in `test_max_and_min_have_the_gradients_of_eager_pytorch`.

**Cost.** Under plain SGD, a step that only logs such a gradient's norm is refused.
