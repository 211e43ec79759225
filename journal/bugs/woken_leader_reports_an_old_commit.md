# A leader that wakes reports an old commit after later ones

**How it showed.** In [run 40 of the promise check](../promise-checks.md#the-check-on-the-final-code). The leader's machine was paused for 6.4 s, between the commit of step 180 and its event.
The standby resumed from step 180, and reported 180 and 183. The old leader then woke and reported 180, with the same digest, 4 ms later. No commit was lost.

**Cause.** A leader [checks that it still leads](replaced_leader_reports_an_old_commit.md) before it reports a commit, but the event got its `time` only after that check. The pause fell between the two.

**Fix.** The time is read before the check, so a pause after the check no longer makes it later than a successor's events. A history that is sorted by `time`, as the documents say to read it, has this commit in its place.

**Test.** `test_a_commit_is_reported_with_the_time_at_which_its_leader_was_known_to_lead` in `tests/runtime/test_services.py`.

**Cost.** None.

**What remains.** The line is still written when the leader wakes, so whoever follows the file sees it after later ones. By its code, a progress display or the metrics then show the earlier step until the next commit.
No check can prevent that, since a pause can follow any check, and the file is not fenced as the log is.
`test_a_leader_that_slept_between_a_commit_and_its_event_reports_none_after_a_later_one` in `tests/simulation/test_scripted_faults.py` looks at the order of the lines, and is expected to fail.

Two kinds of `commit` event are still dated when they are written, so a pause just before that can put them after a successor's by `time` too:

- With local disks, a commit that landed after its generation had failed is held back until its copies are whole. No check of the lead comes before that report. This is from reading the code, and has no test.
- A new leader reports the commit that it found, unless its own history has it. On a shared disk a successor's report is there already, but with local disks it may not have arrived.
  `test_an_inherited_commit_is_not_dated_after_a_successors_later_one` in `tests/runtime/test_services.py` shows that for the report at a run's end, and is expected to fail.

## An independent review

Two `train` commands shared a disk. The leader stopped itself just after the check for step 9, and its command was paused too. It was woken 6 s later, when the standby had reported 9 and 12. Each tree was run once.

| | Commits by line | Commits by `time` | `meshcut status` |
|---|---|---|---|
| Without the fix | 6, 9, 12, 9, 15 | 6, 9, 12, **9**, 15 | right |
| With it | 6, 9, 12, 9, 15 | 6, 9, 9, 12, 15 | right |

Step 9 is reported twice either way, with one digest. Reading found no harm: the time is taken after the log has answered and the commit has been noted, and nothing is awaited between keeping that time and clearing it.
With local disks, an inherited commit and the next one can now have the same `time`, so a sort must keep the order of equal lines.

**Since then** the events [are derived from the log](../commit-events.md), which has ended this issue.

**Since then** `test_an_inherited_commit_is_not_dated_after_a_successors_later_one` is no longer expected to fail.
