# An edit reached a file whose name begins like the tokens' folder

**Found by** an independent test. With tokens in `data/`, an edit of `data_settings.json` reached 57 of 60 steps.

**Cause.** Files that a job names as tokens or weights may change. So that a Megatron prefix would cover its two files, every name was taken as a prefix.

**Fix.** A name covers only what it matches. The reader of tokens declares the index files itself.

**Test.** `test_only_the_named_tokens_are_data_and_not_what_begins_like_them` in tests/project/test_edits.py.

**Cost.** None.
