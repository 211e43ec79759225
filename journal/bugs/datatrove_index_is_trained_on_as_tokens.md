# An index beside the tokens was trained on

**Found by** an independent test of ordinary files.

**How it showed.** `TokenFiles` on a folder of datatrove's read `X.ds.index` too. 832 of 25,600 tokens were in no document.

**Cause.** Any file that was not recognised as something else was taken for tokens.

**Fix.** One pattern must match files of one kind: one suffix, format, dtype and rank (data/tokens/kinds.py). Files whose header or index proves that they are tokens all count as one kind. Comparing only the suffixes of raw files would have missed the `.npy` shuffles that Megatron keeps beside its corpus. A file that is alike in all of these is told only by a word in its name, such as `offsets`. One that has no such word is told by its numbers: they rise, have two values, are a shuffle, or add up to the count of the tokens. Any other integers are a possible text, so no rule can tell them from a shard.

**Test.** `test_a_file_beside_the_tokens_is_not_taken_for_more_of_them`.

**Cost.** A corpus of mixed kinds must be given as a list.
