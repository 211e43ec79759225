# Steps that fit were refused

**Found by** the model fuzzer.

**How it showed.** Seed 2200024 needs 488 kB as written, and was told that it needs 4.1 MB. Stages were refused if two forward passes shared computed weights that a branch reads.

**Cause.** Fused attention brings in the CPU kernels' workspace of 3.8 MB, and only the native engine tried a plan without it. `on_stages` gave up on a scan whose results come from a branch.

**Fix.** Every engine tries the smallest plan with attention and experts as written. `on_stages` follows any operation, and repeats for each stage a result that turns out not to vary.
Two kinds of false refusal remain: a cap that only another search's plan happens to fit, and logits that a scatter changes.

**Test.** `test_a_cap_below_the_kernels_workspace_…` in `tests/compiler/test_search.py`, and `test_two_forward_passes_can_share_computed_weights_that_a_branch_reads` in `tests/passes/test_bubbles.py`.

**Cost.** A refusal solves one more variant, and may build it.
