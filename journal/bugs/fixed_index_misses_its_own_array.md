# An array could miss a row of its own that was taken at a fixed index

**How it showed.** In an independent review of [the fix before](sliced_argument_misses_its_own_maximum.md). `sqrt(t * 1.3 - t[0] * 1.3)` was NaN for a sorted `t`, and `t * t - t[0] ** 2` missed zero in its first row.
It needed no mesh and no rewrite. `jax.jit` gives the same, and so did b72e954f. Eager JAX is right. So it was with `t[-1]`, `t[:, :1]`, `split` and `unstack`, with the diagonal of `t[:, None] * c - t * c`,
and with ties in `t[1:] * c - t[:-1] * c` and `diff(t * c)`. `dynamic_slice` and `gather` held, with a constant or a traced index.

**Cause.** `_Forks._selects` did not count a cut at a fixed place as a selection. So the products were not stored, and XLA left one of them unrounded in a fused multiply-add.

**Fix.** There are two rules.

- A `slice`, `split` or `unstack` that cuts a dimension down to one element is a selection, unless the array is only taken apart, or the row is only joined to others again.
- Two products are stored if one is subtracted from the other, one factor of each rearranges the same array, and the other factors are the same or scalars.

The second has since given way to [a wider rule](shifted_products_miss_a_tie.md).

**Test.** `test_the_product_of_an_array_meets_that_of_its_first_row` and `test_products_of_parts_of_an_array_keep_its_ties` in `tests/passes/test_meetings.py`. The two `test_nothing_is_stored_for_…` beside them guard the cost.

**Cost.** A step with such a meeting stores the two products, and the array if it is computed. Its run needs `--allow-change program` once. No example stores anything more. The full-size plans of `decoder` (18B, on 64x8),
`gqa_lm`, `vit`, `long_context` and `moe` kept their traffic and their peak to the byte. The README's published models [all still fit](../plans.md#the-readmes-figures).

**Review.** An independent review found that the second rule took cubic time on an unrolled loop that sets rows: 17 s for 200 rows, against 1.1 s before it. The wider rule takes 2.8 s
(`test_the_search_for_stored_values_is_not_cubic_…`). The first rule stores the whole array in each trip of such a loop, and a residual stream to which its own first token is added.
Under two caps, that raised the peak of either by under 0.3%.

**What failed.** Counting every `slice` stores more activations in `state_space`, and the rotary embeddings of `decoder`, `decoder_unrolled` and `gqa_lm`, so golden tests fail. Counting every cut to one element
stores the images of `vit`, whose mixup rolls the batch by one.
