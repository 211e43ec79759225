# An edit reached a file whose name begins like the tokens' folder

**Found by** an independent test. With tokens in `data/`, an edit of `data_settings.json` reached 57 of 60 steps.

**Cause.** Files that a job names as tokens or weights may change. So that a Megatron prefix would cover its two files, every name was taken as a prefix.

**Fix.** A name covers only what it matches. The reader of tokens declares the index files itself.
A first version matched patterns with `fnmatch`, whose `*` crosses folders, and an independent test got an edit past it. Now a pattern declares the files that `glob` finds.

**Test.** `test_only_the_named_tokens_are_data_and_not_what_begins_like_them` and `test_a_star_in_the_name_of_tokens…` in tests/project/test_edits.py.

**Cost.** A pattern is listed up to twice more as the job is built.
