# Nine leads that independent tests left open

Each was noted by a tester who had no time to follow it. None lost a commit. Rejected options were judged by reasoning, and not built.

## A stop that waited for ever

**The problem.** A `train` whose bucket had gone outlived SIGTERM for 42 minutes. A save waits out an outage with no limit, and a stop waits for its save. The code is the same for a hung mount,
and [an earlier fix](bugs/stopped_agent_waits_for_a_stuck_save.md) had left that case alone. Reading it showed two more. An agent that was told to leave gave up only if some machine lacked a spare,
which is never said while all are stuck. And a loop under `meshcut.open` counted only the time for which the mesh was not whole.

| Option | Verdict |
|---|---|
| A deadline for every stop | It would end a large save that is making progress |
| Let a second SIGTERM end the command | Schedulers repeat signals, and most send SIGKILL next anyway |
| Go by the `Slowdown` in each status | That is only the worst one. A stuck batch, which a stop does not wait for, would hide the disk or be taken for it |
| **A limit on one wait for storage, counted from the signal** | Chosen. Statuses name their longest disk call apart |

The limit is two stall limits, or 120 s, which is also the time that `submit` gives a stop. Giving up sooner would lose steps that could still have been committed.
An agent, and a loop under `open`, keep their one stall limit.

| Seconds from SIGTERM to the exit, with `--stall-limit 10`, one run each | Before | Now |
|---|--:|--:|
| The store closes every connection | still running at 120 | 42, code 1 |
| The store never answers | not run | 43, code 1 |
| The bucket is deleted, so that saves fail and do not wait | not run | 26, code 1 |
| The first case, under `open` | not run | 36, code 143 |

Of each figure, 20 s go to trying to upload the last events. **The cost:** a stop no longer commits if one disk call, such as a sync, takes over 120 s. `--stall-limit` raises that.

## The others

| Lead | Cause | Now |
|---|---|---|
| A fork is killed before its first commit, and its parent loses that step | The next command insisted on the recorded step, so it was refused for good. It also looked only at the step's number, and would have taken another run's commit in that place | With `--fork-from` it begins afresh, since it has nothing to lose. Without, it is refused with the reason. A pin that outlives its command would let a dead fork fill the parent's disk |
| A job file is edited on a Kubernetes volume | A new pod read the edit, as [a host once did](launchers.md#what-an-independent-test-found) | The submitted texts go along in the Secret, up to 1 MB compressed. A ConfigMap would need one more right. Code in the image is not covered, so a tag that is pushed again can still do it |
| `--readmit` on a standby did nothing | Lifted bars were only in that coordinator's settings | They are part of the policy in the log, like its other flags. Having the standby take the lead would cost a recovery whenever it restarted |
| `replay` exited with 0 after a metric was NaN in an earlier step | It only printed a hint | If all else agrees, it searches that step and exits with 1. Going there first would let a harmless NaN hide the fault that was asked about |
| SIGTERM after about 1 s killed `train` by signal | The handler came after the imports | It comes first. Of 16 delays from 0.05 to 5 s on busy cores, only the first, in Python's own start, missed 143. That also ends [Ctrl-C's traceback](bugs/ctrl_c_during_imports_prints_a_traceback.md) |
| `submit --dry-run --json` printed no JSON | It was left out | It ends with the plan's figures |
| The simulator's driven seed 677 aborted after 9.67 s | The simulator was wrong, [as suspected](open.md#what-the-simulator-found). Mending one of two overlapping cuts restarted the transport's timer, though nothing had come through | The simulator is corrected, with no limit changed, and that seed is a test |
| Two `submit --hosts` can compete | They need a lock that both can take, and that survives a suspension | **Open.** The case without a lock has a test that is expected to fail. The suspension has none |

After these changes, 600 schedules each of the kinds `stalls`, `lasting`, `drains` and `driven` passed. The slowest abort took 8.91 s.

**A near miss.** The policy is stored as a dictionary of scalars, so the first version with bars could not read its own record. Widening the type to `Any` would have cured that, but a tuple comes back as a list.
No command would then have found its own record in the log, and each standby's start would have aborted a generation. The field is typed.

**A test that depends on load.** While these changes were checked, with four tests at a time on four cores, `test_a_large_job_loses_nodes_beside_a_stream_of_short_ones` failed in its one run. Its large job
finished all 600 steps and exited with 0 after 134 s, while the four short ones beside it were done only after 168 s. So no job was left to strike. The test has been neither changed nor run again.
