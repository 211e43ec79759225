# Cases that break a promise were listed as limits (open)

**Found by** a comparison of the manual's limits with the list of promises.

**How it showed.** Eight cases had no test, and were not among the known issues.

**Cause.** Each is what an earlier fix left over, and was written down as that fix's limit.

**Fix.** None. Each now has a test that is expected to fail, and is listed as an open bug.

| Case | The attempt, and why it stops there | Test |
|---|---|---|
| A directory that is put back is not noticed on another machine | [Only the leader's cache has evidence](k21_restored_directory_goes_back_silently.md) | `test_another_machine_notices_…` |
| Only the latest of the commits that a lab's etcd has lost can be read | Since fixed, with [a receipt for each kept commit](k19_labs_etcd_loses_commits_after_one_restore.md) | `test_every_commit_that_a_labs_etcd_…` |
| With two failure domains, one can take the log | [One must hold a majority](all_of_etcd_is_put_in_one_declared_rack.md). A refusal would stop every run on two racks | `test_a_log_that_one_failure_domain_…` |
| `cp -al` of a running run shares its lock and history | [Files that are in use keep their inodes](hard_linked_backup_shares_its_history.md) | `test_hard_links_to_a_running_run_…` |
| A late machine with fewer processor features ends the run, if no spare can replace it | [The earlier batches have used those features](k34_last_bit_of_one_machines_batch_ends_the_run.md) | `test_a_machine_with_fewer_features_…` |
| A run on the hosts' disks cannot be forked | [It is refused](run_on_hosts_can_neither_go_back_nor_fork.md). Serving its shards for a fork has not been tried | `test_a_run_on_the_hosts_disks_can_be_forked` |
| With no watcher, a Slurm job idles after a loss before its first `srun` | [No code of the job can come earlier](k28_job_with_no_watcher_idles_without_its_first_node.md) | `test_with_no_watcher_a_loss_before_…` |
| A ninth batch with another layout ends a PyTorch run | [The layout is compiled in](../pytorch-breadth.md). Recording the step again has not been tried | `test_a_ninth_batch_…` |

**Two limits stay, because no fix is possible.** A flipped bit in arithmetic leaves a number like any other, so only computing an arbitrary step again shows it. Finding all of them is `--audit 1`, which halves the speed.
And `jax.jit` itself misses zero in `a / s - b / s`, so [a cure would differ from the reference](../rounded-products.md).

**Cost.** The tests take about 80 s in all.
