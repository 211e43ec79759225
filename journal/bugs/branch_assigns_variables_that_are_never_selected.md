# A variable kept the value of the last branch that ran

**Found by** two independent tests: `branch_assigns_variables_that_are_never_selected` and `function_defined_in_a_branch_is_always_the_last_one`.

**How it showed.** A mangled name, a loop's carry, a name read through `locals()`, and those bound by `import`, `case` or `def` were not selected. The run exited with 0.

**Cause.** The rewriting looked for assignments in the syntax tree.

**Fix.** The frame's variables are compared before and after each branch, and written back through the frame. The generated assignments are gone. Two different functions are refused.

**Test.** `tests/torch/test_branch_effects.py`, one case each. `:=` in a test was refused and is now right, so that case moved there from `test_selections.py`.

**Cost.** None measurable.
