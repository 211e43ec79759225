# Two agents in one directory end a run that has enough others

**How it showed.** In a random schedule of the simulator. A spare on another host mounted a working agent's directory, and all machines lost power. When they returned, those two got both ranks, and the run
ended with exit code 1 for too few disks. Three agents with directories of their own were connected. No commit was lost. It happens at a first start too.
An independent review also saw it after two of three machines were lost in turn. Such a spare took the ranks of both, ahead of a sound one.

**Cause.** A spare is passed over only if its directory is that of an agent which has ranks already. When no agent has any, both can get some, and `cannot_keep_copies` then looks only at the working agents.
Nor is it passed over [while the copies need no other place](spare_that_shares_a_directory_is_passed_over.md), and once it works it can get more ranks. b72e954f ends that run too, but from ebfd2101 until d0e6d6c7 it went on.

**Fix.** Just before the run would end for too few disks, the leader moves one rank to a spare with another directory, and gathers the mesh again. Each such move adds a directory, and gives up no host or device that the copies need.
`assign` is unchanged, because earlier changes to its order broke other runs. So only runs that would have ended behave differently.
Its first form could leave [every copy on one device](mounted_directory_passes_for_a_device.md), which an independent review found and fixed.

**What remains.** A spare that has been blamed is not tried, so the run still ends if there is no other. Nothing was tried for that: a failed move does not count against the run, so such a spare could take turns for ever with the agent that shares a directory.
Nor does the leader wait for an agent that has not yet connected, or is restarting. With real processes, the run ended when the only such spare was killed for 3 s. Nothing was tried for that either.

**Test.** `test_two_agents_in_one_directory_do_not_end_a_run_that_has_enough_others` in `tests/simulation/test_kept_commits.py`, and those after it. The two that are named `test_two_agents_in_one_directory_make_way_for_a_machine_…` show what remains, and are expected to fail.
The case of two lost machines [held with real processes](../promise-checks.md#a-review-of-the-two-fixes-for-hosts).

**Cost.** A faulty spare now does what it would have done had it got the rank first, where the run used to end at once with the message about the directory. If its workers never start, the run waits and names it in `slow` events.
If it lacks the data before any step has finished, the run ends with that error. Spares that keep dying end it after ten minutes, and one with a full disk is waited for and named.
A draft of the tests wanted the message about the directory for a spare without data or workers. The review found that draft wrong: any run treats such a machine as above. No format or protocol changes.

**A case beside it that is no bug.** A late agent with another corpus got a rank before the first commit, and the run ended after three tries, naming the machines. Only a commit records which corpus is the run's,
so that is [what is documented](../../docs/data.md#a-run-keeps-to-its-data) for machines that disagree.

**Since then** [declared failure domains](../failure-domains.md) have replaced the code described here, and its tests that were expected to fail.
