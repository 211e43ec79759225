# `generate` from padded embeddings penalised other tokens

**Found by** two independent tests: `generate_from_embeddings_with_a_penalty_differs` and `generate_from_padded_embeddings_penalises_other_tokens`.

**How it showed.** With `inputs_embeds`, left padding and `repetition_penalty`, 6 of 8 rows had other greedy tokens.

**Cause.** The columns that were still to come held the latest token, which was then penalised although its own column was exempt.

**Fix.** They hold a token beyond the vocabulary, whose score is dropped.

**Test.** The case with embeddings and a penalty in `tests/torch/test_generate.py`.

**Cost.** One more column of scores.
