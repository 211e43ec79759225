# A rare source that older rules had moved failed the check of the data

**Found by** a review of the known limits.

**How it showed.** A run of an early build of 0.2.0 could be resumed only with `--allow-change data`.

**Cause.** That build [undid a rare source's shift](rare_sources_own_shift_is_undone.md). This one keeps the shift, and asked the record only about sources that it would move itself.

**Fix.** A shifted source keeps its stage's turn if the recorded place is exactly the one that undoing the shift gives. Asking only whether the stage has a place would have taken a shift that the user adds later for such a one.

**Test.** `test_a_rare_source_that_older_rules_have_moved_stays_there`, `test_a_shift_that_is_added_to_a_stage_that_has_begun_is_not_taken_for_an_undone_one`.

**Cost.** One lookup for each call of a shifted source in a stage.
