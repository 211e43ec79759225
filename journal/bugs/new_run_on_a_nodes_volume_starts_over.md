# A new run inside a nodes' `--volume` starts over on a node that lacks the mount

**Found by.** A search for the SSH launcher's mistake in the other launchers.

**How it showed.** A pod was replaced on a node where the volume's path was a bare mount point. It began a second run there, from step 0.

**Cause.** Only a run that the submitting machine can begin has an id for its pods, and that machine need not have the volume. Every pod created the run's directory if it was missing.

**Fix.** `deploy/kubernetes/volume.py`: a pod waits for the run's directory. It creates it only if it is the first pod of its index, no id is known, no coordinator listens, and the volume is not an
empty directory of the node's own disk. `submit` creates the directory if it has the volume, and on a file server it also begins the run, so that the pods get its id.

Beginning the run wherever the submitting machine has that path was rejected. A laptop's `/home/alice` is not the nodes', and its pods would wait for ever.

A bare mount point that holds other files was thought to look just like a new run's volume. But `/proc/self/mountinfo` gives a bind mount's path within its file system, and that is the whole path only on the node's root.
Such a directory now counts as not mounted too (`test_a_first_pod_waits_at_a_bare_mount_point_that`). A mount point on a second local disk, below that disk's own, still passes if it holds files, since it looks like a volume on that disk. An expected failure shows it.
Making a pod wait at any folder inside a local file system was tried, and passed that test. But a volume that really is such a folder then waited too, and both cases of `test_no_pod_starts_a_new_run_over_on_a_node_that_lacks_its_mount` failed.
A pod sees the same in both, and a machine without the volume can give it nothing to look for, so that was undone.

A pod's process once outlived `test_on_a_claim_deleting_the_job`. That was the stand-in for the kubelet, which killed `unshare` before its child had asked to die with it. Of 400 such kills, 12 left the child alive. It now kills the pod's first process, and waits.

**Test.** `test_no_pod_starts_a_new_run_over_on_a_node_that_lacks_its_mount` in `tests/deploy/test_kubernetes.py`, and the two after it. They replace an expected failure that only looked for an id in the manifest.

**Cost.** A new run waits for a `mkdir` if the submitting machine lacks the volume, and either that is an empty local directory or on the node's root file system, or all first pods were lost before they ran.
