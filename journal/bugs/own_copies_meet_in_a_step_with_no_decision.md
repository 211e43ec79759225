# The user's own copies met with other last bits in a step that makes no decision

**How it showed.** In an independent review, a `custom_vjp` saved a maximum `m`, computed `h` again, and took `sqrt(1 - exp(h) / m)`. Its gradient was NaN, scanned or unrolled.
With disturbed bits, so were `sqrt(h - min(h))` and a dozen others, or they were off by up to 100%. A ReLU anywhere in the step made them all right.

**Cause.** `DecideOnce` returned early if a step had no decision about an array, to save time. That was sound until meetings joined the rules, since a meeting needs no decision.

**Fix.** The early return is gone.

**Test.** `test_the_users_own_copies_meet_exactly_in_a_step_that_makes_no_decision` in `tests/passes/test_meetings.py`.

**Cost.** Such steps are now numbered, and save what others already did. For six small attention layers with GELU, a hand-written flash attention keeps its scores, and `peak_bytes` rose by 15 to 18% with no cap.
A checkpoint that saves matmuls rose by 8%, and a plain checkpoint not at all. A cap of a third of that peak was still met. Their plans and fingerprints change. Time was not measured.

**What failed.** A table that depends on no argument and leads to no decision was [still left as written](guard_shared_between_copies_side_by_side.md), until [a later fix](forward_pass_computes_a_value_twice.md).
