# An export has another model's tokenizer

**Found by** an independent test of clients and connectors.

**How it showed.** An adapter's new tokens and chat template were missing.

**Cause.** The tokenizer came from `name_or_path`, which names the base or the top of the repository.

**Fix.** The folder of the adapter's or the subfolder's weights comes first.

**Test.** `test_the_tokenizer_is_the_one_that_was_published_nearest_to_the_weights` in `tests/torch/test_whole_exports.py`.

**Cost.** None.
