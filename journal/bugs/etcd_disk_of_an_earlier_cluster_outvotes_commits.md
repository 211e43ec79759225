# A disk from an earlier cluster outvoted the present one's commits

**How it showed.** An independent attack emptied every member of `meshcut etcd`, founded a cluster at the same addresses, and wrote three entries. It stopped all members, put one disk back to a backup
from the earlier cluster, and started them. Five members then all served the earlier cluster's 40 entries, and none of the three, which were left in `kept-TIME/`. Three members served nothing in 70 s.
That is one old disk, and so within the promise.

**Cause.** Clusters at the same addresses have the same ID. Waiting members compared the ends of logs that had nothing in common, and the old one was the longest.

**Fix.** A waiting member also tells a hash of the first committed entry of any run in its log. While two such hashes differ nobody starts, and a member that runs without a majority stops.
A member that sees a majority with another hash counts its own disk as empty, and its data ends in `kept-TIME/`. With no such majority they all wait, and say so.

**Test.** `test_a_longer_log_of_an_earlier_cluster_at_the_same_addresses_outvotes_no_commit`.

**Cost.** One optional field in what waiting members tell each other, and one more reading of the log's start; not measured. A log with no run, or one that an earlier version has given a snapshot, has no hash, and is compared as before.
