# A reboot before the mount starts a submitted run over

**Found by.** An independent test of the launchers.

**How it showed.** After a power cut, sshd was up before the disks were mounted. The running `submit --hosts` founded a new etcd in the mount points, and its commits went from 20 to 5.

**Cause.** The launchers knew a run only by its path, and every restart repeated the first orders, which allow a new run.

**Fix.** `submit` writes the first entry of a new run's log itself, which fixes the id before any machine starts. No command that a launcher starts may begin a run: each coordinator is
told the id (`deploy/mandate.py`), and waits until its storage holds that run. Under Slurm it fails instead, since it would hold nodes. etcd gets `--new` only until it has first answered, and a
waiting member notices a disk that is mounted under it. The survey reads each host's labels and etcd's data, and a run is new only if no host, no note and no local directory knows one. A note
with no id takes that of the run which its hosts hold. If the Python that it names has an older release, the hosts are asked through the present one.

Two other designs lost. Learning the id from the first `train` leaves a window in which a commit exists and the launcher does not know its run. Choosing the id in advance and letting `train` create
the log would start over under the same id, which no label could then detect.

Under Kubernetes the submitting machine may not reach a `--volume`, or may lack the right to write to the bucket. A new run there has no id until its next submission.

**Test.** `test_a_host_that_returns_without_its_disk_waits_for_the_run` in `tests/deploy/test_run_identity.py`. `test_a_queued_job_trains_the_text_and_the_run_that_were_submitted` in `tests/runtime/test_slurm.py`.

**Cost.** One more log entry for each run. `status` of a run on hosts makes one more call to each. Deleting a run on its hosts no longer starts it over, unless its note is deleted too.
