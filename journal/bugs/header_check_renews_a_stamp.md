# Healing hid a change to an older commit's data

**How it showed.** An independent review suspected it, and the test proved it: a flipped bit stayed after healing, and no later
save noticed it.

**Cause.** From the second generation on, healing read only an older shard's header, and then noted the changed file's size and
time as those of an intact one.

**Fix.** Headers are never trusted alone. A stamp is taken before a file is read to its end, or as it is written, and any other
stamp has it read again. The stamp now holds the inode and the time of the last change, which no program can set back.

**Test.** `test_a_change_to_an_older_commits_data_is_repaired_in_a_later_generation_too`.

**Cost.** None.
