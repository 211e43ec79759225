# `submit --hosts` went on from an etcd that had been given up

**Found by** an independent test.

**How it showed.** The old member's host was back and the newer hosts were off. The run went on from step 10 of 50. In `rack_that_has_returned_blocks_export_once_one_host_is_down` such a disk was chosen as a member, and etcd never started.

**Cause.** Any member's disk was taken, and was compared only with the listed hosts.

**Fix.** hosts.json notes the log's extent, and its hosts are asked even if they are not listed. Disks are grouped by cluster. Only the cluster of the latest restoration counts, and a submission renames the others' data.

**Test.** `test_the_members_of_a_cluster_that_was_given_up_are_passed_over`, and "an old etcd is believed" among the mistakes of tests/simulation/test_log_copies.py.

**Cost.** A submission that leaves out a dead host waits once for SSH to give up on it, for at most 15 s.
