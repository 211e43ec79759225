# Finding a machine that computes wrongly

**The problem.** A device that computed wrong numbers was committed with exit code 0. In a trial on the tiny decoder, one bit of a random operation's result was
flipped 1,000 times, and 758 of those changed the state. The checksums of messages and the count of NaNs caught 10. Running the step again caught all 758, and
comparing the final states named the rank in 328. Comparing the checksums of what each rank sent, in order, named it in all.

## Who is at fault

| Option | |
|---|---|
| Send every trail to the leader, and find the first position that differs | What the trial did. The leader's work grows with ranks times collectives, and positions do not line up once idle pipeline stages skip collectives |
| **Keep what was received as well, and let each worker judge itself** | Chosen. A worker is the origin if something that it gave differs before anything that it received. Its report is a few bytes, and two culprits in one run are both named |
| If no worker is the origin, blame the one that received something wrong first | Not built. A bit that flips inside a hierarchical sum on one machine shows first on another, so that would bar a healthy machine |

We first assumed that both engines had the checksums already. The native transport has them only between machines, and as running sums that include the
generation's number. So it hashes each collective's sources and destinations afresh, on the calling thread, and only in a repeated step. The jax engine does have
them, and on CPUs passes each pair to the host through a custom call. On a GPU that would be a call for each of 1,445 collectives, in a module that we cannot time, so
a real GPU keeps no trail, and its module is unchanged.

Only the results raise an alarm, and the trail only names the rank. A buffer that nobody reads may hold anything, and that must not bar a machine.

## When the third run happens

| Option | |
|---|---|
| Workers run ahead, and a mismatch aborts; the recovery is the third run | No wait in the clean case. But the suspect first computes many unchecked steps again, so a machine that spoils one in ten makes all three differ, and a leader's death loses the suspicion |
| **Workers wait for the leader after a repeated step** | Chosen. It costs a round trip in one step of 100, and the snapshot still holds the state |

The step does not count as finished until it has passed, so nothing about saves, commits or events had to change. The kept state is the snapshot, which is why
`peak_bytes` does not grow. At the default rate a repeat is put off while a slow save is using the snapshot, or follows that save directly and shares its copy.

The share counts steps, and not seconds, so the same steps are due after any recovery.

## What the tests found

- **A divergence in the first run was found too late.** The simulator's 196th schedule had a worker leave out a message in the first run of a step of 6 s. The others waited, and it
  went on to compute its second run, so the mesh did not look stalled for 6 s more. A worker now reports the end of each extra run, and the stall counts from there.
- **Hashing the kept state before the runs was wrong.** A bit that flips in both the state and its copy makes two runs agree. It is now hashed after them.
- A repeated step could pass `--step-deadline` although each run kept it.
- A batch that a caller gives has no hash, and may differ after a recovery. Such steps, and those after them, are not compared with their earlier selves.

## What does not name a worker

Steps that a recovery replays, and so a step with a NaN, are compared by their metrics and NaN counts, which the leader has anyway. To name the worker there, every step would need
a trail and a hash of the state. For the main job that is a pass over all that a worker sends, receives and holds, which we estimate at over 1% again. So the run instead repeats
the next 100 steps.

## The self-test

Workers on CPUs never compile, and another executable would add to every start and to `process_bytes`. So there it is a few lines of NumPy, whose answer IEEE 754 fixes. That known
answer also breaks the tie between two machines. On accelerators the same lines are compiled beside the NaN counter, with larger matrices, and the majority decides.

## Measurements

All are from four cores of a busy machine.

| Trial | Result |
|---|---|
| `python -m benchmarks.corruption flips`, on each engine | All 200 flips were caught with the right rank, on both: 66 in the state, 58 in the batch and 76 in the result. There was no other alarm, and all 171 and 51 commits had an undisturbed run's digests |
| `python -m checker campaign --audit 1`, native engine | 10,092 repeated steps raised no false alarm. The 32 runs that had ended by then had 157 faults, their closing stops included, and broke no promise. Each was judged by itself, since we did not wait for an undisturbed run |
| `python -m benchmarks.corruption one-in-ten` | The right rank was named in each of 6 runs, at steps 64, 597, 200, 64, 64 and 272. On a mesh where the wrong bits also made replicas differ, it was by step 49 in each of 8 |
| `python -m benchmarks.corruption cost --mesh data=2,model=2 --steps 15` | A step of "small" took 1.82 s and a repeated one 3.66 s, so the default costs 1.01%, in one run. A repeated step of "tiny" took 18 ms against 6, so there it costs about 2%. The jax engine's extra calls are [within the noise](cpu-step.md#on-a-quiet-machine-again) of "tiny", whose three pairs had ratios from 0.75 to 1.48 |
| `python -m benchmarks.corruption cost`, at 52a2119f | On 16 cores of a quiet Zen 3, beside two other benchmarks, a step of "small" on 4x4 took 1.38 s and a repeated one 2.75 s. So the default costs 1.00%, against a target of 1.5%. That is derived from one run of 24 steps with every other one repeated, and not from a run with `--audit 0` |
| `python -m tests.simulation --audited` | 1,800 further schedules broke no promise |
| `peak_bytes` on the jax engine, six examples on 8 devices | It fell by 0.1% to 18%, presumably because the trail's call makes XLA take each checksum at once. `process_bytes` moved by −6% to +3.4%. The native engine's figures are unchanged, and so is the tiny decoder's digest on both |

The flips are made at the edges of a call, since nothing outside can find an intermediate result. A flip in the batch or the state stands for a wrong first operation.
The first run of that benchmark said that 8 of 141 commits differed. Its undisturbed run committed only every 20th step, whereas a run that keeps failing also commits the step before
the failure. We did not keep that record, and the second run, which compares with every step, found none.

## Goodput with a fault every two minutes

`python -m benchmarks.kept_goodput DIR --mesh data=2,model=2`, once: 373 steps of 2.22 s in 904 s, with 163 commits. **That keeps 91.6%, and misses the target of 93%.**

| Where the 76 s went | s |
|---|--:|
| A paused machine, a cut and a paused worker, each of which takes 5 s to notice | 19 |
| Eight steps that were run again after the seven faults | 18 |
| The start, with six machines' commands and two compilers on four cores | 14 |
| Saves, and the restarts of lost machines on the same cores (the remainder) | 13 |
| Three repeats | 7 |
| A killed worker, machine and coordinator, and a drain | 5 |

Without the start it would be 93.0%. For the 18B step and a failure every 12 hours the benchmark estimates 98.3%, against a target of 98%. That rests on
guesses: a step of 2.5 s, a save that costs 0.5 s, and a restart of 60 s. The audit is 1.1 of the 1.7 points that are lost there.
