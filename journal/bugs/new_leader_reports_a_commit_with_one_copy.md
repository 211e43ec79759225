# A new leader reported a commit that had only one copy

**How it showed.** An independent attack cut the power of a run on local disks just after step 16 had reached the log, and emptied one disk. The next leader wrote the `commit` event of step 16 at once.
The attack took that as the commit after which another disk may be lost, and emptied the other. No copy of it was left. The same happened with `--copies 3`, and two disks at a time.

**Cause.** A leader that lives through a failure [holds such a commit back](run_ends_with_one_copy_after_known_loss.md) until it has its copies again. But one that takes over recorded the latest commit as soon as
it led, if its history lacked it. A leader whose own disk was emptied always did.

**Fix.** With local disks it records that event just before its own first commit, which waits for all copies. If the command ends with that step and no error, it records it then, as its result names the step anyway.

**Test.** `test_a_new_leader_reports_the_commit_that_it_finds_only_once_that_has_its_copies`. The simulator has a stand-in for the service that recorded this, and so could not have found it.

**Cost.** That event comes one commit later, after the `resume` from its step. Nothing changes on a shared file system.
