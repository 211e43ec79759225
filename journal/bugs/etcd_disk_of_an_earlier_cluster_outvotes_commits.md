# A disk from an earlier cluster outvoted the present one's commits

**How it showed.** An independent attack emptied every member of `meshcut etcd`, founded a cluster at the same addresses, and wrote three entries. It stopped all members, put one disk back to a backup
from the earlier cluster, and started them. Five members then all served the earlier cluster's 40 entries, and none of the three, which were left in `kept-TIME/`. Three members served nothing in 70 s.
That is one old disk, and so within the promise.

**Cause.** Clusters at the same addresses have the same ID. Waiting members compared the ends of logs that had nothing in common, and the old one was the longest.

**Fix.** A waiting member also tells a hash of the first committed entry of any run in its log. While two such hashes differ nobody starts, and a member that runs without a majority stops.
A member that sees a majority with another hash counts its own disk as empty, and its data ends in `kept-TIME/`. With no such majority they all wait, and say so.

**Test.** `test_a_longer_log_of_an_earlier_cluster_at_the_same_addresses_outvotes_no_commit`.

**Cost.** One optional field in what waiting members tell each other, and one more reading of the log's start; not measured. A log with no run, or one that an earlier version has given a snapshot, has no hash, and is compared as before.

**Second fix.** The next attack found two ways past the hash. An earlier cluster that had never had a run has none, so its log, with a higher term, still counted as the best: member 0 served nothing in 120 s.
And a member that is rejoining has none either, so an earlier disk saw nobody who differed, started, and met the only good log in Raft. Now a log with no run counts as given up beside one with a committed run.
A member starts from its disk only if a minority behind it have its hash or no log, or else once every member has been heard. One whose etcd is running cannot be asked, so its supervisor compares, and sends its approval.

**Second test.** The first test's case without runs, and `test_a_member_that_is_rejoining_lets_no_earlier_clusters_log_start`, failed before. `test_a_member_starts_beside_one_that_is_rejoining_once_the_third_approves` is the honest case.
Thirteen more cases on real processes held: five members with two earlier disks, from one cluster or two, or with one and an empty disk; members that had missed every run; four members; and a power cut during a rejoin, in three orders of return.
Two earlier disks of three are beyond the promise, and win. The third's log is then whole in `kept-TIME/`.

**Second cost.** One optional field and one request between members. A member may wait a few seconds for an approval, which a running member of an earlier version never sends: restart that one.
An earlier disk, a good one and a member that is rejoining have no majority, so they wait until the operator moves one away. Half the members of an even number now count as too few logs, and rebuild.

**What failed.** The first form took every log that did not say it had runs for one without. A member of an earlier version says neither, so its better log would have lost. An existing test showed that.
Rebuilding the cluster whenever a member lacks the hash was weighed and not built, since a rebuilt cluster has one voter for a moment, and no disk need have been lost here.

**Third fix.** An independent attack found one more log with no hash: that of an earlier cluster which ended just after a run's first entry, as when a Slurm job gets no further than noting its allocation.
etcd writes the mark that an entry is committed only with the next one. With a higher term that log started, and the cluster served nothing in 120 s. It now counts as one with no run.
That gives up no step, since a step's commit comes after several entries. The test is `test_an_earlier_cluster_that_ended_with_its_first_entry_outvotes_no_commit`. It costs nothing more.
The second fix had also [made an honest cluster stall](etcd_members_take_turns_at_starting.md).
