# A leader that slept reported an old commit

**How it showed.** `replaced_leader_reports_an_old_commit`: the `commit` events came in the order 18, 20, 12, 22.

**Cause.** The log's answer was reported however late it came.

**Fix.** With standbys, an answer to a commit or a takeover that is over 0.25 s old is acted on only once the log shows that
nobody has written since. That check is repeated if it is late itself. The successor reports the commit instead.

**Test.** `test_a_leader_that_sleeps_after_a_commit_reports_it_only_if_it_still_leads`.

**Cost.** One more read of the log after a slow commit. Not measured. A pause between making the event and appending it can still
put its line late in the file, but with its true, earlier `time`.
