# The result of `max` always required a gradient

**Found by** an independent test.

**How it showed.** `max(torch.tensor(0.0), x).requires_grad` was true also when the constant won, which changed a loss with exit code 0.

**Cause.** The result is a `torch.where` of both.

**Fix.** A model's code gets the condition under which that tensor reaches a leaf, for `requires_grad` and `is_leaf`. `grad_fn` is refused if it may be None.

**Test.** `test_a_hinge_requires_a_gradient_only_if_it_wins` and `test_the_node_of_a_hinge_is_not_shown`.

**Cost.** A walk of autograd's graph for each such question after a `max`.
