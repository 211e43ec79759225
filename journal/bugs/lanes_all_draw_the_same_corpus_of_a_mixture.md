# All lanes drew the same corpus of a mixture

**Found by** an independent test.

**How it showed.** 40 of 40 batches came from one corpus.

**Cause.** `shard` leaves each lane the same generator.

**Fix.** Each lane reseeds the mixtures. Shuffle buffers stay, since one permutation of different records does no harm, and old runs then go on as they were.

**Test.** `test_each_lane_of_a_mixture_draws_its_own_corpora` in `tests/data/test_huggingface.py`.

**Cost.** A run of 0.3.0 with such a mixture needs `--place NAME=keep`.
