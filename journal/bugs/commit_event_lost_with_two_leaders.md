# A commit has no event if two leaders in a row die just after a commit

**How it showed.** In an independent review. With local disks, a leader dies between a commit's record and its event. The next leader holds that event back until its own first commit,
and dies at the same point. The third reports only the latest commit. The earlier one is kept as usual, and can be exported.

**Cause.** The event that is held back is only in the leader's memory. It used to be written at once, when the commit might have lacked a copy.

**Fix.** None, so this is a known issue. A new leader could look for the events of all kept commits, but one whose disk is new would then report the whole run again.
The old bug, a commit that was reported with one copy, was worse.

**Test.** `test_every_commit_is_reported_although_two_leaders_in_a_row_die_just_after_one`, which is expected to fail.

**Cost.** None.

**Since then** the events [are derived from the log](../commit-events.md), which has ended this issue.
