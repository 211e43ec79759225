# What a custom backward pass computed again could miss its own maximum

**How it showed.** Seed 1200305 of the model fuzzer had NaN gradients in 4 microbatches, with no disturbed bits. Its layer is a `custom_vjp` that calls `jax.vjp`, and computes
`exp(-(h + max(-h)) * 1e20)`. It was right with LLVM's optimizations on, but only by the luck of which products XLA fused.

**Cause.** XLA may compute `h` again inside each reader, and round it differently in each. So the compiler stores a value that meets a selection of its own elements. It leaves out
gradients, and took for one every value of the backward pass that no `jax.checkpoint` had marked. The analysis of copies already knew better: what a backward pass feeds to a function
that is not linear is an activation. The test mode spares the backward pass in the same way, which is why only an undisturbed case could show it.

Trying other spellings with every reader disturbed showed three more gaps:

- Exact functions, such as `clip` and `max`, did not count as not linear.
- What reached such a function only through a matmul was still taken for a gradient. With a user's own options, `(h - (h * mask).sum(-1)) @ w` then gave a wrong gradient in microbatches, where `jax.jit` was right.
- A maximum that is taken row by row with `jnp.maximum`, in a loop or not, did not count as a selection, even in the forward pass. We could not make this one show without the test mode.

**Fix.** Both analyses now ask `Harmless.is_gradient`, which knows the exact functions too. The one that stores temporaries also looks behind matmuls. The analysis of copies does not, since for a
`custom_vjp` that clips its gradient it would then keep activations. A `max` or `min` of two arrays is a selection.

**Test.** `test_what_a_custom_backward_pass_computes_again_meets_itself_exactly` and `test_a_large_array_meets_a_maximum_that_is_taken_row_by_row` in `tests/passes/test_meetings.py`.

**Cost.** Such a step stores a few more temporaries, and its run needs `--allow-change program` once. Time was not measured. No golden plan changed.
Of four small models with a `custom_vjp`, one needs more memory than before: it clips its gradient by value, and with recomputation takes 2.22 MB for 2.01.
Of 150 fuzzed models, asking `is_gradient` could reach only those with a `custom_vjp` layer and two others, and the new selections changed what one stores.
Of 93 more, looking behind matmuls could reach only those with such a layer, and changed what one stores.

An independent review found one larger cost. A `custom_vjp` that clips a gradient looks like one that clips a recomputed activation. If it reaches the loss through no matmul and no other sum of gradients,
recomputation saves less: twelve such layers were planned in 103 MB and not 69, and the least cap without microbatches became 93 MB. With a head, as in a language model, the plan was the same.
It is kept, because without it `clip((y * y * 1.3 - saved_minimum) * 1e20)` in a backward pass was a third off in microbatches.

**Review.** An independent review ran six such layers, scanned and unrolled, under caps of 35% to 80% of their peaks. With microbatches, tiles or recomputation, every answer agreed with eager JAX.
