# A step was committed although a machine with its copies had been lost

**How it showed.** `commit_believes_silent_machine.py`: a holder lost its power after its part of a save, and the step was
committed a second later with one copy.

**Cause.** The recount before a commit looked only for the answer that a file was missing, and took silence for a copy.

**Fix.** `replication/recount.py` counts only copies whose header and length a machine has just shown. A commit that lacks answers
is tried again for 5 s, and then the generation fails, naming the machine.

**Test.** `test_neither_a_silent_machine_nor_a_short_file_counts_as_a_copy`,
`test_a_commit_is_not_reported_while_a_holder_that_was_lost_after_its_sync_is_away`, and the checker's `lost-holder`. An older
test asserted that silence counts, and that line is gone. The planted bug "a save is reported before it is copied" is now stopped
by the recount, so it is planted with the recount switched off, and must still break `durability`.

**Cost.** The copy service has a new request, `ShowCopies`: one for each machine and commit, in place of one for each copy. The
leader must be able to reach the agents' ports. A silent machine can delay the next generation's log entry by up to 50 ms. Speed
was not measured.
