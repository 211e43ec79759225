# A changed step was resumed for shapes after a declared change

**How it showed.** An independent test edited a step only for rows that came after a feed's change of batch size. The resume was not refused.

**Cause.** Only the run's first plan recorded the shapes that were added to it. And it recorded their traces, but not their plans, so another release could round differently without a word.

**Fix.** Every plan records them, under its first batch and its mesh, with the hashes of the trace and of the plan. A resume of an edited job traces all of them again. A plan is compared when its shape comes again, since that needs a compilation, and another one needs `--allow-change plan`. Records of 0.3.0 have no plan, and get one when their shape next comes.

**Test.** `test_a_resume_compares_the_shapes` and `test_a_shape_that_gets_another_plan` in tests/runtime/test_new_shapes.py.

**Cost.** 22 more bytes in each commit for each shape, of which it still records at most 256.
