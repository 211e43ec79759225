# A commit was exported with a later command's config

**Found by** an independent test.

**How it showed.** An adapter got a later end token and template. In `old_commit_is_exported_with_a_later_commands_config` a commit of 0.2.0 got later labels.

**Cause.** A later description of the same program replaced the commit's own, whole.

**Fix.** A later description lends its weights and its proof only if it has the commit's own files, and never adds a file outside `base/`. It stands in for a missing one only if the job is the same.

**Test.** `test_a_later_command_lends_its_weights_and_its_proof` and its neighbour.

**Cost.** None.
