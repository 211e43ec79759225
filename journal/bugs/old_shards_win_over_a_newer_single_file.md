# Old shards were loaded in place of a newer `model.safetensors`

**Found by** an independent test of ordinary files.

**How it showed.** After an export into a copy of a sharded download, Transformers read the tuned weights and Meshcut the old ones.

**Cause.** An index always decided.

**Fix.** A `model.safetensors` that no index lists wins, as in Transformers. A folder with both an index and an adapter had the same fault, and is refused.

**Test.** `test_a_whole_model_wins_over_the_shards_beside_it_as_in_transformers`.

**Cost.** None.
