# A file that sorted before the place sent the run back

**Found by** an independent test of the places in the data.

**How it showed.** Adding `shard_10` repeated a shard.

**Cause.** Unshuffled files were known by their first tokens alone.

**Fix.** A place names its file. If another lies there now, the command is refused, and says to list the old files first.

**Test.** `test_files_may_be_added_only_after_the_place`.

**Cost.** One short hash for each call.
