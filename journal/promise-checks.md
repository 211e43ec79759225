# Checking the promises from outside

Meshcut's own tests were written by the people who wrote the code, and share their blind spots. So
[docs/promises.md](../docs/promises.md) and `checker/` were written independently, from the documents, `--help` and what
a running system shows. This page has the design, the results, and every run that failed.

## Design

**Drivers, record and judge are separate.** The judge sees only JSON lines: events, faults, and observations. So the same
judge takes a record from real machines, a record can be judged again when the judge changes (which happened five
times), and each check is tested on a small history that breaks it.

**Events are copied as they appear**, not read at the end. A power loss takes the end of `events.jsonl` with it, and the
lines that it takes are the very reports that must not turn out false.

**The oracle is an undisturbed run that commits every step**, made afterwards, as far as any disturbed run got. Its
exports are compared with plain JAX on one device: over 1,075 steps the worst float leaf was off by 7e-7, and no integer
at all. The job's integer leaves hash the whole history, so one wrong step never heals. A run has no last step until its
faults are done; then it is stopped, and resumed with one.

| Need | Used | Instead of, and why |
|---|---|---|
| Power loss | `EXT4_IOC_SHUTDOWN` without a flush, on a loop device mounted with `data=writeback,noauto_da_alloc` | Copying the backing file is not atomic, and SIGKILL keeps the page cache. A canary that is written unsynced was gone after all 28 losses of the first campaign. |
| A fault inside a commit or a collective | A preloaded library that raises the signal at the Nth sync or send | With random timing, a coordinator is hardly ever caught between deciding to commit and writing. |
| A diverging worker | The same library drops or repeats one message | Flipping bytes in shared memory would also hit payloads, which nothing promises to notice. |
| Clock jumps | The same library, and a time namespace for each machine | libfaketime would be one more package for ten lines of C. |
| Cuts | A router between network namespaces, with one nftables hook | A drop in the sender's own namespace is reported to its TCP stack, and so is not silent. |
| Cleaning up | Each run is the first process of its own PID, mount and network namespaces | The kernel then removes every process, mount, loop device and link, even if the checker is killed. |

**`process_bytes` alone is a weak check**: the small job's workers use 129 MB of 175. So one job is large, and what its
workers hold beyond those of the small job is held against `peak_bytes`: 60.0 MB of 65.0.

**Not produced here.** The kernel has no netem, so a slow link is a token bucket (2 to 20 Mbit/s, with a 200 ms queue
and drops), and nothing is reordered; the simulator does that. etcd makes its system calls directly, so the library cannot
move its clock or fail its syncs. Workers on one machine talk through shared memory, so only those that use TCP are made
to diverge. A worker that spins for ever, and damage to the log itself, are left to the runtime's and the store's tests.

## Every run

All ran on a 32-core machine that other work kept at a load of 60 to 230, each from a frozen build of one commit.

| Run | Commit | Faults | Outcome |
|---|---|---|---|
| First soak | 9a21a91 | | Did not start: the native modules were of a later commit. Frozen trees are now built from their own source. |
| Trial, seed 0 | 45045bd | 62 | Bug 1, six times |
| Campaign, seed 1 | 31cef9e | 647 | Bug 1 (53 times), bug 2 (13 times), and mistakes 1 to 3 |
| The same again, with outages added | b36fa1a | 669 | Bug 3, once |
| `--engine jax`, seed 2 | 42a078b | 76 | Bugs 4 and 5 |
| Large job on local disks, twice | e4e36f9 | 3, 9 | Clean. The first showed mistake 6 |
| Only etcd and power, seed 3 | e4e36f9 | 68 | Bug 3, in 3 of 8 runs |
| The same, after its fix | ce7228b | 88 | Clean |
| The share that `make test` runs | e193e71 | | Clean; 7 minutes on 8 overloaded cores, 15 processor-minutes |
| Campaign, seed 1 | e193e71 | 674 | Bugs 7, 8 and 9, once each |
| Only `diverge-worker`, seed 0 | 217133c | 44 | Clean. Two of the 40 were deadlocks as in bug 7; the worst abort took 7.08 s |
| `--engine jax`, only `hang-worker` and `pause-leader-in-commit`, seed 0 | 217133c | 17 | Clean; the worst abort took 5.39 s |
| Final campaign, seed 1 | 9b2eab7 | 680 | Mistake 8, once; otherwise clean |

### Bugs in Meshcut

1. **A standby exited with 0 when the leader was stopped**, though the steps were not done, so a launcher would have
   taken the job for finished. It now ends as the leader does (41d2f6d).
2. **A false abort 0.8 to 2.9 s after a partition healed**, saying that an agent was gone which had already rejoined. Once,
   that made the agent miss the end of the job and stay behind. The connection from before the cut was delivering its
   last bytes late. The coordinator now ignores a connection that an agent has given up (41d2f6d).
3. **`meshcut etcd` exited with 0 and no message**, leaving two members for good. Power had failed after a member left
   the cluster in order to rejoin, so it restarted from data that no longer belonged to it. It now rejoins (b318dd7).
4. **On the jax engine, a frozen Gloo thread was noticed after 31 s**, by Gloo's own timeout. A paused thread now aborts the step
   (5de82c2).
5. **A woken, fenced machine logged `worker_started` for ranks that it had lost** (e4e36f9). Found by reading bug 4's record.
6. **The `train` command grew by 24 bytes a step**, which is under the soak's limit of 2 MiB but plainly a straight
   line. It is bounded now (5ffca9a). The limit cannot be much lower: each worker grew by 1 MB once, after about ten
   minutes, and then stayed flat. So read a soak's samples as well as its verdict.
7. **A hang for ever.** One worker left out a message and waited for the answer. Usually the next message's header gives
   that away, but this once in 35 there was no next message: all six waited for each other, with live heartbeats, for the
   120 s that the checker watched. A mesh in which all wait and no byte moves now aborts (341a5ab).
8. **A healthy leader was deposed** 0.1 s after the old leader's machine, whose coordinator had been restarted and then
   cut off, came back. It acted on a stale claim to lead (341a5ab).
9. **Ranks went back to their earlier workers with no `worker_started`**, in that same run. The events then named the
   wrong machine, so the next fault struck a spare, and no abort came (341a5ab).

Bugs 7 to 9 showed only in the third campaign of the same seed. The seed does not fix the timing, so one clean campaign
says little about faults as rare as these. No run ever showed a wrong bit, a lost commit or a broken memory bound.

### Mistakes in the checker

No limit, timing or seed was eased. The first two replaced injections that were wrong.

1. `hang-worker` froze the thread that had used the most processor time. Just after a start that is one which only loads
   the program, so twice the run went on at full speed and the judge missed an abort. It now freezes the thread that is
   busiest at that moment.
2. `damage-every-copy` stopped waiting for a refusal at the first `commit` event. A new leader reports a commit that its
   predecessor made and never reported, so once the run was killed before it could refuse. It now waits for a `step`.
3. **The judge excused any abort for 10 s after a fault**, and so saw only 2 of the 13 cases of bug 2. An excuse now ends
   with the first commit after the recovery.
4. The late report of a woken worker made the judge think that the next fault had met no running step, and a later fault
   excused workers that had already reported. Both only dropped checks. Counting what goes unchecked showed them.
5. A planted commit-before-sync was caught only as a lack of progress. It is now named as `synced-first`.
6. The undisturbed run could be too short for its memory to be read, and `peak_bytes` then went unchecked without a word.
7. **On real machines, a recovery was faster than the clocks agreed.** A killed worker's clock was 0.09 s ahead, so all 127
   aborts and the `resume` were stamped before the kill, and the judge timed the next fault's aborts instead: 32.5 s.
   Allowing for skew everywhere would have excused a real second fault just after a resume. So the judge believes this
   order only if the aborts name the victim and no other fault was under way. Of 188 records judged again, only that one
   changed, to 0.01 s. A second reviewer found the change sound.
8. **The judge demanded an abort from a worker that had never been in a step.** A worker was killed, all aborted, and a
   standby took its rank; 20 ms after the first kill, and before any resume, an agent was killed too. The run resumed
   without either victim, and committed 0.5 s later. The judge timed the standby's report of the next fault: 17.1 s. Such
   a worker is now excused only if the resume leaves out the second fault's victims. A first version lacked that
   condition, and judging the old records again showed that it dropped a real check. A second reviewer found the
   final form sound.

## Review of replaced fault tests

By someone who wrote neither the product nor these tests.

- **`hang-worker` (ba0566c): sound.** Freezing a thread that has no more work is no fault, so the old form demanded an
  abort that nothing promises. The new one draws the same random numbers, still takes its time before the freeze, and is
  judged by the same 10 s.
- **`damage-every-copy` (ba0566c): sound.** Only the driver's wait changed. The judge still requires code 1 and the file's
  name, and a run that used the damaged shard reports a step before any commit of its own. The same commit's change to
  the judge only shortens the time in which an abort is excused.
- **The scripted protocol tests' move into the simulator (e084dc1): looser in one test of 20, now mended.** Every timing
  and assertion was kept, but the world around them changed. Simulated agents hang up on a silent leader, so in "a leader
  that was replaced cannot end the run" its last word never arrived. With the agents' check of its epoch removed, the old
  test failed and all 29 scripted tests passed. A new test delivers the message, and fails on that bug.
- In the same move, a failed save became a full disk, which also stops the log. A planted commit after a failed save was
  still caught, but the original case, with a log that can be written, is back beside it. The 20 original tests also
  pass unchanged on 217133c.

Reading the assertions showed nothing wrong with that move. Only planting the bug did.

## Results

**The final campaign, on 9b2eab7**: 680 faults in 63 runs and nine minutes, at a load of 81 to 127, with 12 or more of each
of 41 kinds. It was run once. **As run, it reported one violation**, a 17.12 s abort after `kill-agent`, which was the judge's
mistake 8. The same records, judged again after that was mended, have none, and only that row of the table changed.

It checked 40,484 metrics and digests, 825 exports and 1,392 leaves against one device. It could not check 6 faults that
met no running step and one digest, and 2 more faults found nothing to strike. Times are from the fault to the last running
worker's report. Deaths are seen at once, a deadlock after 7 s, and everything else after 5 s of silence.

| fault | injected | aborts timed | median s | worst s |
|---|---|---|---|---|
| corrupt-disk | 14 | 14 | 0.04 | 0.10 |
| cut-control-link | 12 | 12 | 5.06 | 5.10 |
| cut-data-link | 16 | 16 | 5.08 | 5.19 |
| diverge-worker | 12 | 12 | 0.04 | 7.05 |
| empty-disk | 13 | 13 | 0.05 | 0.10 |
| hang-worker | 17 | 17 | 5.34 | 5.57 |
| kill-agent | 21 | 18 | 0.02 | 0.10 |
| kill-command | 12 | 10 | 0.03 | 0.13 |
| kill-coordinator | 25 | 25 | 0.03 | 0.06 |
| kill-coordinator-in-commit | 12 | 12 | 0.01 | 0.02 |
| kill-machine | 29 | 25 | 0.03 | 0.14 |
| kill-worker | 23 | 23 | 0.03 | 0.33 |
| kill-worker-in-save | 13 | 13 | 0.04 | 0.07 |
| old-disk | 12 | 12 | 0.04 | 0.10 |
| one-way-partition | 14 | 14 | 5.09 | 5.50 |
| partition | 25 | 25 | 5.01 | 5.11 |
| pause-agent | 12 | 12 | 5.03 | 5.07 |
| pause-coordinator | 12 | 11 | 4.96 | 5.00 |
| pause-leader-in-commit | 12 | 12 | 4.94 | 5.00 |
| pause-machine | 14 | 14 | 4.99 | 5.10 |
| pause-worker | 23 | 23 | 5.04 | 5.10 |
| power-loss | 20 | 20 | 5.02 | 5.10 |
| truncated-disk | 12 | 12 | 0.05 | 0.09 |

These need no abort, or leave nobody to report one: brief-pause 12, clock-jump 14, damage-every-copy 12,
failing-disk 12, full-disk 12, kill-etcd 17, lose-etcd-majority 12, partition-etcd 13, pause-etcd 13,
power-loss-everywhere 25, replace-etcd-disk 12, second-train 12, slow-disk 14, slow-link 14, slow-worker 12,
stop-command 75, stranger 12, stuck-disk 12.

**The soak**, on 45e7b1b: 61 minutes, 4 always-busy workers confined by `taskset` to 2 cores, which other work also used
(the machine's load was 130 at the end). There was no abort in 59,747 steps, 2,988 commits and 60 exports, and open files
never grew. After the first quarter no worker, agent or coordinator grew by more than 0.3 MB. The command had bug 6.

**The second soak**, on e4e36f9 and so not on the final code: 60 minutes in the same way, with no violation. There was no
abort in 59,922 steps, 2,997 commits and 59 exports. From the second quarter to the last, open files did not grow, and
no process grew by more than 0.15 MB (the agent); the command grew by 0.05 MB, so bug 6 is gone. A soak has no
undisturbed run, and does not check bits.

**The simulator**, on 9b2eab7: none of 100,000 schedules failed, and [the slowest abort](simulation.md#every-long-run) took 9.40 s.

**How far the last fixes are confirmed.** Bugs 4 and 7 were provoked again on real processes, and aborted in time. None of
six leaders that woke on the jax engine showed bug 5. Bugs 8
and 9 did not return, but they had shown only once in three campaigns, so the real evidence is their scripted tests.

A second reviewer also read change 8 (5cebc95), and found it sound: it excuses only a worker that replaced an earlier fault's
victim, was in no step, and resumed without this fault's victims.

## The second round

Since 1a8c9de the system has gained etcd's roll call, deadlock detection on both engines, a spare thread, direct writes and
streamed transfers. The checker's small job reached none of the last three: its shards are 47 kB, so not one block was
written directly. So there is now a second job, and seven more kinds of fault. They are drawn after the old ones, and a
seed still gives the runs that it gave before.

**etcd needs a witness.** On 1a8c9de the log went back and training went on, with no event to show it. So a second client
writes a key while one member is away, and reads it back from each.

**Holding a thread is not always a fault.** The spare thread is idle most of the time, and a run goes on without it. So such
a thread is held, and let go if three commits follow, until a hold stops the run. Only that one is timed.

### Can the new faults fail?

| Build | Fault | Outcome |
|---|---|---|
| 1a8c9de | `outvote-etcd`, 8 times | A confirmed key was lost once, and a member stayed down |
| 1a8c9de, jax engine | `diverge-in-trips`, once | No abort, and no commit in the 131 s that were watched |
| 1a8c9de | `diverge-in-trips` 4 times; `diverge-at-step-end` and `longest-brief-pause` 20 times each | Clean, so these three show nothing about the fixes on the native engine |
| 946bac2 without the sync after direct writes | `power-loss-everywhere` | Caught at once: shards had their 1,048,576 direct bytes and no tail |
| 946bac2 with errors of direct writes swallowed | `failing-disk`, `full-disk`, 4 times each | Caught once, as `synced-first` |

`hang-spare-thread` and `hang-transfer-thread` were not tried against a planted bug. Of 20 aims at a step's last message, 12
were found by the next step's header, 7 within the step, and one as a deadlock.

### Every run

Most ran on 8 cores, with the machine's load at 15 to 60. Counts include the stop that ends each run.

| Run | Commit | Faults | Outcome |
|---|---|---|---|
| `outvote-etcd`, seed 11 | 2f5cb29 | 12 | Clean. The draw was then biased towards leaving the two stale members alone |
| The other new kinds, seed 12 | 2f5cb29 | 26 | Mistake 9, three times |
| The second job, seed 13 | 946bac2 | 35 | Mistake 10, once |
| `outvote-etcd`, seed 14 | 946bac2 | 21 | Bug 10, once |
| `--engine jax`, new kinds, seed 15 | 946bac2 | 32 | Bug 12, in 3 of 4 tries |
| `hang-transfer-thread`, `slow-link`, seed 16 | 946bac2 | 15 | Clean |
| `longest-brief-pause`, `diverge-at-step-end`, seed 18 | 946bac2 | 44 | Clean |
| Campaign, seed 19 | 60ac3bd | 303 | Bug 10 once, and mistake 11 twice |
| `outvote-etcd`, seeds 14 and 20 | 6d6bdc0 | 66 | Clean. etcd panicked twice as in bug 10, and came back |
| `--engine jax`, seed 21 | 569245a | 102 | Clean; the worst abort took 7.58 s |
| Campaign, seed 22 | c77205c | 235 | Clean |

### Bugs in Meshcut

10. **One old disk took etcd down for good.** The leader was paused and a second member was down. The third, put back to an
    earlier time, outranked the second and started. The leader woke, remembered more of its log than it had, and Raft
    panicked. `meshcut etcd` ended with 1, and the second member waited for it for ever. It is now started again (74fa5f7).
11. **A rejoining member disowned its disk too early**, before the others had committed anything without it. Had they lost
    their majority just then, the only good copy would have counted as empty. Found by reading, and never provoked from
    outside (74fa5f7).
12. **On the jax engine a blocked thread could hang the run with no abort.** Gloo's own thread spins while bytes wait for a
    receive, and that was taken for a thread starved of a core (c0aff25). The runtime's test of this fault had passed.

### Mistakes in the checker

9. The first `diverge-in-trips` was no divergence. The array was so small that the planner gathered it before the loop, so
   one machine only computed a wrong value from a wrong batch, which nothing promises to notice. The array is now larger.
10. `hang-worker` on the second job held a thread that the run did not need: steps went on at full pace. It was probably
    the spare one, which can be the busiest. That job now gets `block-thread` and the two aimed holds in its place.
11. Mistake 8 had two more forms: the standby's `worker_started` came just before the first abort, and the second fault had
    no victims. Of 349 records judged again only those two changed (6d6bdc0). A second reviewer found the change sound.

### Review of changed fault tests

- **`test_a_minority_neither_writes_nor_answers`: sound, but it promises less.** Its two assertions about a minority are
  untouched. It no longer demands that two of three members regain a majority. They cannot tell that case from an old disk
  beside a laggard, so the old demand contradicted the rule about old disks. [storage.md](../docs/storage.md) states the price.
- **`fuzz_frames.cc`: sound.** The header has the same size, and the same bytes are damaged and judged.
- **`stress.cc`: sound.** A step has twice the collectives, so the abort comes after twice as many, in the same step.
- **The simulator's oracle: as strict.** The 10 s check is untouched. Only the measured figure, which a new and tighter bound
  uses, counts from a late worker's joining. Shards' checksums left the digest, and are now checked in each log entry.
- **The simulator's menu** gained a fault, which redraws every seed. The old menu passes its first 3,000 seeds on 946bac2.
- **`test_shards.py`, `test_native_transfers.py` and one planted bug** follow renamed code, and assert the same.

## The second round's final code

The code was frozen at 1c43b98, and again at ea9ed01, which changes only the jax engine's reduce-scatter. So the simulator was not
repeated, and the native campaign only in a shorter form. The load was 50 to 146 on 32 cores. Each run was made once.

| Run | Commit | Faults | Outcome |
|---|---|---|---|
| Campaign, seed 101 | 1c43b98 | 884 | **Two `block-thread` faults brought no abort**: limit 1 and mistake 12. Otherwise clean |
| `--engine jax`, seed 102 | 1c43b98 | 199 | **Bug 13, wrong floats committed.** Also limit 2 in two runs, limit 3 once, and mistake 13 once |
| The share that `make test` runs | 1c43b98 | | **Failed**, with no violation: mistake 14 |
| The simulator, seeds 200,000 to 239,999 | 1c43b98 | 115,985 | Clean; the slowest abort took 9.09 s |
| The replaced injectors, seeds 101, 103 and 0 | 1c43b98 | 111 | Clean; the worst abort took 8.86 s |
| The same on the jax engine, seed 102 | 1c43b98 | 26 | Clean; 7.64 s |
| `--engine jax`, seed 102 | ea9ed01 | 208 | **Limit 2 in two runs.** Otherwise clean: 10,062 metrics and digests equal, worst abort 8.23 s |
| Six real machines | ea9ed01 | 29 | Clean; 5.23 s |
| Campaign, seed 104, with the replaced injectors, at a load of about 20 | ea9ed01 | 609 | Clean; 8.96 s |

The native campaign checked 52,259 metrics and digests, 1,271 exports and 1,594 leaves against one device, and none was wrong. Apart
from the two faults above, its worst abort took 7.42 s. It could not check 6 faults that met no running step and 15 digests, and 5
faults found nothing to strike. The jax campaigns leave out etcd's faults, pairs, and the five kinds that need the native engine.

**On real machines** the [earlier schedule](cluster.md#faults-under-load) was played on a plan with streams, and then `outvote-etcd`
twice: with the keeper down, and with it paused while it led. The second is bug 10's case. etcd failed once and came back, and every
member kept both keys. 2,667 metrics and digests and 21 exports equal an undisturbed run's on another machine.

### Bug 13: a wrong sum on the jax engine

In one run the loss was off by 1.7e-5 from step 170 on, with right integers and no abort near. That is inside the job's tolerance, so
only the comparison of bits showed it. It did not return in 14,700 steps on overloaded cores.

The first seven wrong losses served as a fingerprint. Of 168 guesses at what had gone wrong with step 169's gradient, played on one
device, one matched them to 2e-7 and the next best to 2.5e-6: a worker had been sent its partner's finished sum of the *other* block.
So Gloo's reduce-scatter overwrote a buffer that it had yet to send. Large pieces did not provoke that. Making `writev` say that the
socket is full did, with 12,600 wrong sums in ten steps. With the fix (ea9ed01) there are none, and five other kinds of collective
keep their bits too. That is now [a test](../tests/runtime/test_jax_full_sockets.py), which fails on 1c43b98 for one of its two meshes.

Earlier jax campaigns had shown no wrong bit, with this bug in place.

### Limits that were documented, not fixed

1. **A save that never ends stops the run, with no abort and no message**, until `--step-deadline`. It stood still for all the 142 s that
   were watched. From outside the saving thread this is a slow disk, which must not abort.
2. **On the jax engine a clock jump of a day aborts a step**, and can kill workers. It did in two runs of each final campaign, of four jumps.
3. **On the jax engine a blocked thread was once reported after 10.07 s**, at a load above 100. The other 31 in our runs since bug 12's fix took at most
   7.72 s. Starved threads restart the count, but we did not establish that this was the cause.

### More mistakes in the checker

A second reviewer found all three replacements sound (f567068).

12. `block-thread` took the busiest thread, which can now be the one that saves. Its name was not recorded, but both runs stopped exactly
    at the second save point. It now passes over side threads, and `hang-save-thread` is judged as a stuck disk. **That demands less than
    the mistake did**, which is why limit 1 is listed.
13. `diverge-in-trips` was timed from before the wrong batch was made. Under load 5.6 s of good steps followed, and an abort 7.7 s after the
    last read as 13.31 s. It is now timed from a second before the last good step's report.
14. `hang-spare-thread` could find nothing to strike, and then not every kind had been injected. It now holds the thread idle if it never
    catches it at work, and that must disturb nothing.

**Not checked this round:** a soak; five members of etcd, or TLS, under the checker; the limit on send buffers, which needs more connections
than these meshes have; dropped messages inside a stream; direct writes on anything but ext4.

## The third round

This review was made by someone who wrote none of the code, after the runtime had gained hand-over from stalled machines,
checksums, pacing on slow links and a synced history. The machine's load was 35 to 180 on 32 cores. Each run was made once,
from a frozen build. A campaign here is one round of every kind, and its count includes the stop that ends each run.

### Every run

| Run | Commit | Faults | Outcome | Worst abort |
|---|---|---|---|---|
| Native, seed 211 | c6bdd28 | 109 | No violation | 7.49 s |
| jax, seed 212 | c6bdd28 | 103 | **Bug 14, once**, and mistake 15 | 8.57 s |
| jax, seed 213 | a6fcdf2 | 106 | No violation; mistake 15 | 8.71 s |
| Native, seed 214 | a6fcdf2 | 110 | No violation | 8.39 s |
| Five real machines, native | 012bed0 | 9 | **Bug 15**, which the judge did not look for yet | 5.05 s |
| Four real machines, native, one at 50 Mbit/s | 012bed0 | 2 | No violation | |
| `hang-save-thread` and `power-loss` with a planted bug, seed 218 | 012bed0 | 4 | The planted bug was caught | |
| jax, seed 215 | 13d86a1 | 108 | No violation | 7.56 s |
| Native, seed 216 | 13d86a1 | 110 | **Bug 16, once, which is open** | 5.52 s |
| jax, six rounds of the two stalled batches, seed 217 | 13d86a1 | 14 | No violation | |
| The simulator: 5,000 schedules, and 3,000 with stalls | 4c1a095 | 22,928 | No violation | 9.00 s |
| The simulator: 10,000 schedules, and 5,000 with stalls | 6f0ff3e | 43,285 | No violation | 9.03 s |

The first four campaigns had bug 15 too: 25 of their 93 runs recorded a damaged line, and nothing judged that (mistake 16).

### On real machines

**Twelve workers that all send to all**, on three machines and a spare, with local disks, a standby coordinator and three members
of etcd. In turn a worker was killed, a machine paused, one cut off, the leader's power cut, a machine killed, and one cut off
in one direction. Then the new leader, which also held a member of etcd, had 50 Mbit/s for 190 s: it made 15 steps and 4 commits, with no
abort. Then all machines lost power. All 1,899 steps' metrics, 475 digests and 23 exports equal an undisturbed run's on another machine.

A power cut took at most the last 0.4 s of `events.jsonl`. After the first, `status` on that machine said how many steps its history
lacked. At the end it reported 60% of full speed, and the run had made 1,884 steps of 0.196 s in 610 s, which is 61%.

**The case that used to fail**: decoder "small" on 16 workers and four machines, a commit at each step, and one machine at 50 Mbit/s
for 384 s. It made 5 steps and 5 commits meanwhile, with no abort, and all 44 steps have the undisturbed run's bits. This was the
first run of [the last two fixes for slow links](slow-links.md#what-was-tried) on real machines. The jax engine was not run on them.

### Bugs in Meshcut

14. **A stuck batch was reported late**: after 11.3 s in [an earlier campaign](xla-hang-detection.md#the-campaigns), and 10.9 s here.
    The 6 s counted from when the workers began to wait, and they first used up to 64 batches that had been made ahead. With slow steps
    that could have taken minutes. The report and the stall limit now count from when the batch was begun (1cc1807). That alone was not enough,
    because a full ring asked for nothing until it was half empty. It is now refilled twice a second (dbf51d4).

    A first version handed over only once the workers had run out of batches, to give up no work. Reading it showed that if a shared source
    stalls, the first machine to run out then looks like the only one that is stuck, and is replaced for nothing.
15. **A power cut left a line of zeros in `events.jsonl` for good, and it was copied to a healthy machine.** Meshcut's own readers skip such
    lines, so nothing noticed until `grep` called the file binary. A plain `json.loads` of each line fails. Damaged lines are now
    overwritten with white space, and never copied (dafe0bb). Truncating would be neater, but could cut off another writer's lines. The real
    machines got this fix before their last power cut: the two coordinators' files had three damaged lines between them after it, old and new, and none at the end.
16. **Made rarer, but not ruled out: a false abort under `overflowing-link`**, 26 s after a machine was capped at 50 Mbit/s, at a load of 130 to 180. It happened in one
    of the six campaigns, each of which has that fault once. Four steps were repeated, and no bit was wrong. The leases of all three machines ran out
    within 0.16 s, the leader's own included, and the leader had not declared anyone silent. That points to the rule that no lease extends 9 s
    past the oldest sign of life in the mesh: a data link's silence and the delay of the control connection add up, though neither reaches 5 s.
    The record has no TCP counters, so this is not confirmed. Pacing starts only after a near timeout and stops after 10 calm seconds, so such
    losses can recur. [Later measurements](slow-links.md#the-false-aborts-that-remained) found data links silent for nearly 5 s in most runs,
    and reproduced a false abort from that alone, but not this one. Repeated probes and changes to pacing cut a run's worst silence from
    4.2 s to 2.6 s in the median. The control connection can still come within a second of its lease.

**The jax worker that exceeded its bound by 4.5 MB** ran before workers trimmed the heap after loading (c71df0b). Its memory was high
from its first steps on, so this was no passing peak. We ran the heavy job ten times in each of three ways, on 60 workers each:

| Allocator | A worker's `VmHWM`, MB | An idle worker plus `peak_bytes`, MB |
|---|---|---|
| As it was, imitated: glibc, not trimmed | 216.1 to 225.0 | 225.8 |
| glibc, trimmed, which is now the fallback | 204.5 to 210.8 | 219.0 |
| The block pool, trimmed, which is the default | 208.4 to 211.5 | 219.5 |

So the old way had next to no margin and varied by 9 MB, and the default has 8 MB. That makes the untrimmed heap the likely cause, but the excess itself
did not recur. Nothing was changed for it.

### Mistakes in the checker

15. On the jax engine, half of the kills and pauses of a worker on several machines waited for a call that Gloo never makes, and so struck
    nothing. They now strike inside Gloo's sends (98d6a52).
16. The recorder noted damaged lines of the history, and the judge ignored them. There is now a promise, `history`.

### Review of changed fault tests

The tests were compared with 3c9765a by their syntax trees with names left out, and the differences were then read.

| Change | Verdict |
|---|---|
| `hang-save-thread`, which f567068 had weakened | **Restored.** It must abort within 10 s again, and `busiest_thread` may pick that thread. With the watchdog disabled (seed 218), the checker reports the missing abort. |
| The trap on syncs passes over `events.jsonl` | As strict. That file used not to be synced, so the trap strikes the same calls as before. |
| Each engine has its own required kinds of fault | As strict. The native engine leaves out only the new fault in Gloo's headers. |
| `fuzz_frames.cc` | Stricter, since a damaged payload must now be refused. Its random draws changed, and a diverged peer is still among them. |
| Waiting 40 s in a collective | As strict. A late batch no longer makes anyone wait in one, so a second test is late by computing. By reading, the old case for step 1 never did. |
| Gloo's progress, formerly `test_jax_watch.py` | As strict: the same cases and limits. |
| The simulator, its oracle and the planted bugs | As strict. Old faults, limits and the menu are unchanged, and each planted bug has its old effect. |
| Skips for missing programs | As strict, since a skip is a failure in CI. |
| A closed-over array within 1.6 times its size, instead of 1.1 | **Looser than it needed to be, and mended** (4c1a095). It is 1.1 again, and only JAX 0.12 is allowed the half that it stores. |
| Scratch memory held against a bundle's bound, instead of an executable's | As strict. The three figures that we compared are the old ones, to 4 bytes. |

**Not checked this round:** a soak; many rounds of each kind, which the rarer bugs of earlier rounds needed; faults on plans with rewrites.

## The repeat after the third round's last fixes

Another independent review repeated the check at **16909f7**, with the checker unchanged. It used up to 22 machines of 8 cores, but each run
stayed inside one machine's namespaces. Busy loops were added, and the load was 11 to 87. No run was repeated after a failure.

A *copy* is the scenario of bug 16: `overflowing-link`, then `bloated-link`. Each machine ran three copies beside 24 busy loops.
The rewritten plans are the layered job's, with the flag added to `train` through the command under test. Each had three runs with kills and pauses
of workers, agents and machines, and was held against an undisturbed run of the same plan and against one device.

| Run | Commit | Faults | Outcome | Worst abort |
|---|---|---|---|---|
| 33 copies, native, before the last fixes | 45d0b49 | 99 | **15 copies aborted falsely**, 17 times in all; two of them also broke `progress` | |
| `--stages 2`, native, seed 301, without busy loops | 45d0b49 | 31 | No violation | 5.05 s |
| 33 copies, native, just before the fixes landed | The code of 16909f7 | 99 | No violation | |
| 33 copies, native | 16909f7 | 99 | **2 copies aborted falsely**, 3 times in all | |
| 3 copies, jax | 16909f7 | 9 | No violation | |
| Campaign, native, seed 311 | 16909f7 | 110 | No violation | 5.50 s |
| Campaign, jax, seed 312 | 16909f7 | 106 | No violation; one pair of faults found nothing to strike | 8.43 s |
| `--microbatches 2`, `--stages 2`, recomputation under `--memory 25MiB`, and `--stages 3`: native, seeds 326 to 329 | 16909f7 | 124 | No violation | 5.10 s |
| The same four on jax, seeds 336 to 339 | 16909f7 | 124 | No violation | 5.19 s |

**Bug 16 is rarer, and still open: 2 of 66 copies, against 15 of 33.** Every false abort was under `overflowing-link`, and each copy's first was
"nothing came over the link from rank N for 5000 ms". None was an expired lease, so the third round's own abort did not recur. After
the fixes, one of the two copies aborted again while it recovered, with "no connection to rank 11 after 8 s". Before them, two copies committed nothing
for 91 s under the cap; none did after. No run had a wrong bit, a lost commit, a late abort or a worker over its memory bound.

**The list of promises** lacked those of accelerators, GPU workers, `meshcut.jit`'s cap and agreement, rolled-up layers, stages and the doctor. They were added (5809ee2).

**Changed tests**, read as diffs:

| Change | Verdict |
|---|---|
| Kills and pauses inside Gloo's sends (98d6a52); the `history` promise (dafe0bb) | Stricter. `history` does not read the spare's file, and the list now says so. |
| The unit test of `history` (6f0ff3e) | It still requires exactly one such violation. It no longer forbids the others, which a record without a commit must have. |
| Stuck batches (1cc1807, dbf51d4); probes and pacing (f386902, 16909f7) | New tests only. |
| The planted memory bug (e8e215e); the simulator's settings by keyword (9756498) | As strict. Both restore what a change of types or fields had broken. |
| A closed-over array (4c1a095, f7cf886), which is not a fault test | The first is stricter. The second allows 24 MiB more from JAX 0.11 on, and follows Meshcut's own idle estimate, so it no longer notices if that grows. |

**Not checked:** a soak; the simulator; faults between real machines; more than one round of each kind; loops over pieces and rolled-up layers under
faults; faults of disks and links on rewritten plans; anything on an accelerator. Three faults in the campaigns met no running step, so their aborts were not timed.

### One failure that we could not explain at first

In the whole suite at 16909f7, at a load of about 80, `test_losing_the_batch_loader_aborts_nothing` failed once with SIGSTOP. The paused
process was never replaced, and yet the run went on at full speed to its last step, with no abort. At the moment of the signal, no run on
that machine recorded any event for 2.4 s. So we suspect that the whole machine was paused and then continued, which would have woken the
loader. We have no proof. Eight further runs, made to reproduce it, all passed. Neither the test nor the system was changed.

**The explanation.** Stop signals do not nest. If something pauses all of a run's processes and continues them, its `SIGCONT` also ends the
test's own pause of the loader. The loader has then been paused for 2.4 s, which is a brief pause, and the promise is that such a pause
only delays. So Meshcut was right to keep it, and the test waited for a replacement that was not due. An independent review did this
on purpose and got the symptom 6 times of 6, and `test_a_paused_batch_loader_that_is_woken_along_with_the_whole_run_is_kept` now holds
that behaviour. No test signals another's run, so the pause of every run came from outside the suite. The first test is unchanged.

## The first attack on the runtime after run identity

An independent review wrote its own harness and reference. Each fault has a test now.

| Fault | Cause | Why the checker and the simulator could not find it |
|---|---|---|
| A replaced leader committed its old layout under the record of a run that a standby had changed. Good commits were collected. | Fencing orders generations, but nothing tied a coordinator's *program* to the log's record. A generation is now begun only under the record that its command wrote, and a live run cannot be changed. | Every coordinator there runs the same command. |
| Resuming a copy of a directory retired the original's commits in etcd. | A copy counted as an old disk. It is known by its path and inode, and refused. | Copies were struck only on a shared disk. |
| SIGTERM just after a failed save committed nothing, and exited with 143. | An abandoned save counted as settled. Its files are being deleted, so the next step is saved. | The window is one step long, unless a batch is slow. |
| Moving a slow machine's ranks left too few machines for the copies, which ended the run. | Free slots on a working machine counted as a spare. Ranks are now spread over enough machines, and a run waits for them. | All machines had the same number of slots. |
| A spare without the data ended a healthy run. | A batch's error named no suspect. | Batches failed on all machines or on none. |
| A full shared disk evicted the only machine that writes. | The stall did not look shared. A full shared disk is now nobody's fault. | Every rank had a shard. |
| On GPU workers, two slow steps were taken for hangs in turn, for ever. | Only the last such step was remembered. | Only one step was slow. |
| A read-only shared disk did the same. | A rank with no shard "saved" without touching the disk. It now makes the save's directory. | The same. |
| A second hang in one GPU step was reported after 26 s. | [gpu-workers.md](gpu-workers.md) has the cure, and what is left. | Faults never struck the same step twice. |
| `train` ended a healthy run, with no commit, when its own idle agent gave up. | Any error of that agent was the command's. | No agent there ever fails to build the job. |
| Equally slow loaders got one machine replaced. | The one that began last is charged all the waiting. The time to make a batch must differ too. | Simulated batches take no time. |
| Ranks moved to a stuck spare for good. | The slow machine had to wait for a commit after the move's own. | Spares were sound. |
| A lost download stalled a spare for 300 s. | That was the limit for a whole program. It is now 20 s for each 64 kB. | Cuts there take all of a machine's connections. |
| An agent on a fork with a longer log ended the run as damaged. | Before anyone leads, both logs have the entry that was compared. | Copies there are never ahead. |
| Our first cure for daemons killed the shell's `tee`. | A command inherits children from the shell that it replaces. | Tests start commands without a shell. |
| Daemons that a job started outlived the command. | The command was no subreaper. | The jobs started no processes. |
| The cure for the failed save waited for ever for a stuck batch. | It waited for the next step. The run now ends after 6 s with exit code 1, and says that it could not save. | The test's next batch always came. |
| With the log in etcd, the order in which machines started decided whether the run began. | A large machine could take all ranks before a second one joined. The run waits for as many machines as copies. | All machines had the same number of slots. |

Left as they are: at 2 Mbit/s a lease runs out behind the queue (10 Mbit/s held); a job's daemon survives SIGKILL to the command during `build()`; a standby that
compiles for over 20 s before it finds that it differs exits with 1, not 2.

The planted bug "unfenced" escaped the judge now and then. The judge excused an older commit by any resume, even a later one. Only an earlier one counts now.

## The second attack on the runtime

Another independent review attacked those fixes. Most of what it found was the rest of a class that a fix had closed only in part.

| Fault | Cure |
|---|---|
| A refused `train` deleted a secret that it had made, which another run of a sweep was using. Our own fix had caused this. | Only a secret inside the run's directory is taken back. |
| A shared disk that fails only the syncs of data still evicted the one machine that writes. | A rank with no shard writes and syncs one byte. |
| An agent that was stopped just after a failed save waited for ever for a stuck batch. | The leader's limit of 6 s now covers it too. |
| A restarted coordinator gave a rank to a spare that was still fetching the program, and the run stood for 39 s. | The machine that has the worker takes the rank back. |
| With etcd, `mv run archive; cp -r archive run` and more training retire the commits that `archive` holds. | None. This is the same state as restoring a backup in place, which must work. The run itself keeps its latest commits. |
| An exact copy that joins standbys before any leads gets one event, and waits instead of exiting with 2. | The agent now writes nothing until a leader has spoken. |
| Two spares without the data ended a healthy run. | An error on a machine that has never finished a step does not count, if one that has can replace it. |
| `train` ended a healthy run when its own idle agent kept dying. | That agent now counts as having given up. |
| Ranks stayed for ever on a spare whose disk was dead. | After five stall limits they may go back without a commit. |
| The last stage of a pipeline was called slow. | Our first two guesses were that middle stages send more. The cause was that the median connection changed, and each jump to a busier one was added up. Only a connection's own growth counts now. A stage may have twice the median. Comparing it with its own past instead (ab79ee1) missed a link that was slow from the start. |
| With local disks, the new probe made a full disk fatal on a machine that needs none. | Only a shared disk is probed. |
| If the only machine that can fill the mesh lacks the data, three errors end the run, although the machine that it replaced is restarting. | [Cured later](#the-faults-that-the-attacks-had-left). |
| A stop just after a failed save exits with 1 if the next batch takes over 6 s. | [Cured later](#the-faults-that-the-attacks-had-left). |
| After one long stall of the disk, the next commit interval is 1.5 times that stall. | [Cured later](#the-faults-that-the-attacks-had-left). |

## The fourth round's independent check

An independent check wrote its own job, recorder and judge. Seven machines with local disks ran 12 workers, two coordinators, a spare and three
members of etcd, beside busy loops and on links of 200 Mbit/s. Several jobs shared them: as written, with `--stages 3`, recomputed under a cap and, after
the first pass, on the jax engine. An eighth machine exported all the time. The references were a run without faults, and a loop over `jax.jit`.
The 20 faults were kills, pauses, cuts in both directions and in one, a slow machine, old, empty and corrupt disks, and power cuts of the leader and of all machines.
The checker's campaigns had seed 401, and were divided among machines at a load of 22 to 53.

| Run | Commit | Faults | Records | Outcome | Worst abort |
|---|---|--:|--:|---|--:|
| Real machines, 3 jobs | 70ff57f | 20 | 39,263 | Bug 17, in all three | 7.37 s |
| Campaign, native | 70ff57f | 136 | | No violation | |
| Campaign, jax | 70ff57f | 125 | | Bug 17, twice; mistake 17 | |
| The leader's machine destroyed and replaced, 4 jobs | 5c19b9c | 4 | 21,533 | No violation | 5.49 s |
| Real machines, 4 jobs, after the last fixes | **3045f7e** | 20 | 50,387 | No violation | 7.42 s |
| Campaign, native | **3045f7e** | 136 | | No violation | 8.84 s on either engine |
| Campaign, jax | **3045f7e** | 133 | | **Bug 17, twice** | |

No run had a wrong bit, a lost commit, a late or false abort, or a worker over its bound. In the last run on real machines, all 402 exports that succeeded equalled the
reference's byte for byte, and floats were within 1.1e-7 of one device's. Another 16 failed between a fault and the next commit, which is allowed.

**Bug 17, half cured: a machine that keeps being frozen was never called slow.** Its steps took 2.5 times as long, but the time fell between them, where no
cost counted it. Agents now report their own pauses (867ac62), and all four jobs then moved without losing a step. Only the part of a pause beyond 0.5 s counts,
though, and the jax engine measures no computing time. So there the checker's pauses of 0.3 s still go unreported.

**Mistake 17:** the rewritten job's cap of 20 MB was refused on the jax engine, so that run struck nothing. That engine now has 25 MB, and a test requires the same
rewrites. Our own judge also erred once. It took a new leader's repeated report of a commit for the next commit, and so blamed an export that was allowed to fail.

| Changed test, since 4bf405f | Verdict |
|---|---|
| `commits_blindly` | As strict. It removes a second defence, and the checker must find the same broken promises. |
| `moved` ends a worker's running | **A gap, now closed.** Nothing verified that the steps had stopped. The judge does now, and has tests for moves and directories. |
| The fencing check; the simulator's oracle | Stricter. Each lost an excuse. |
| Links count as cut after 7.5 s | As strict. That is the system's setting, and the limit is still 10 s. |
| `Hello` and `Welcome`; `deaf()`; the compiler that dies; the stand-ins' hangs | As strict, or stricter. |
| `test_links.py` and `test_tcp.py`, with the usual sending time | As strict. The cases that went tested a rate cap that is gone. |
| A refusal takes back its secret | Narrower, on purpose: a secret outside the run's directory now stays. |
| `test_cuda_driver.py` | **Weakened, and restored.** Nothing asserted any more that nondeterministic operations are excluded. |
| Fused attention may send 16 bytes, not 0 | **Looser than it needed to be.** It is now exactly the checksums' 14. |
| A route may make half a pass more; the main job may send 108.7 GB, not 94.7 | **Loosened for all cases.** The old bounds are back, except for long uneven routes and the mesh 128x4. |
| No limit of 200 operations in the fuzzer | Stricter. Small programs are treated as before, and large ones were not run at all. |
| Seed 0 of the model fuzzer left CI | **Weakened, and left so.** It has no wrong answer, but took 7 core-minutes, mostly for its capped cases. |
| The model fuzzer's tolerance for disturbed cases | **Loosened, and left so**: doubled in bfloat16, and wider for large losses. Undisturbed cases keep theirs. |

**Not checked:** commits after 3045f7e; a shared file system between real machines; a soak; more than one round of each kind; any accelerator.
## The third attack on the runtime

It found three wrong answers and two late aborts. All were older than the fixes that it was sent to attack, or sat beside them.

| Fault | Cure |
|---|---|
| `--from-step 0` restored a kept commit of step 0, and ignored new weights or a new seed. | Step 0 always starts afresh. |
| A leader ignored the `--init-from` that another coordinator had recorded. | The weights' path is part of the run's key. |
| An agent that was away during `--from-step 0` kept a program without the weights, so half the state was wrong. | The program always names the weights. |
| On the jax engine, two machines that could each hold the whole mesh watched no links, and a cut went unreported for 30 s. | Links are left unwatched only if all workers have one address. |
| After one failed connect, a new cut was reported after 16 s, because that timeout doubles. | A peer whose kernel does not answer is given up after 8 s. A link that is cut between a dial and its greeting still waits for the doubled timeout. |

It judged the case of `mv` and `cp -r` above to be the normal retirement by `--keep`. These last fixes have not been attacked.

The slow machine on the jax engine had pauses of 0.3 s, and the agent counted only what exceeded 0.5 s. It now counts every gap of over 0.27 s between its ticks.

## The check after the last fixes

Another independent check ran at 6cd39d3, on loaded machines.

| Run | Faults | Violations | Worst abort |
|---|--:|--:|--:|
| The campaign, native engine | 133 | 0 | 8.8 s |
| The campaign, jax engine | 133 | 0 | 8.8 s |
| `slow-machine` on the jax engine, which had failed | 5 | 0 | 5.1 s |
| Seven machines, both engines, with power loss and partitions | 9 | 1 | 5.9 s |

The one is an agent in another run's directory that had not exited within the recorder's 10 s. It changed nothing. In a separate try under the same load it
exited with 2 after 12.6 s. No time is promised for that, but the check stands as failed. Fifteen digests and one abort could not be checked.

The check also found that the rewritten job's cap of 25 MB on the jax engine forces recomputation but not tiling, unlike the native engine's 20 MB. And restarting
the same command on several machines wrongly says that the plan was made for other links. The planner had recorded its own choice of the inner axis in the target, which the comparison now ignores.

**One failure was unexplained.** On the newest JAX, a worker of the job fuzzer's seed 9 once held 165 MB, which is 0.4 MB over the test's limit and 17 MB more than usual.
The source was being updated under that run. Five more runs, three of them without bytecode, passed, and those that we measured held 147 MB.
It came back in CI, and [has since been explained and cured](worker-memory.md#a-fresh-installation-made-workers-larger).

**The cure for the doubled timeout broke a fault test.** Only the dialer gave up early, and it always named its peer. So a machine that was cut off and held the higher
ranks was never replaced. A dialer that gives up early now names itself in two generations and its peer in the next two. The test, unchanged, then passed three times of three.
That change came after the check above.

## The faults that the attacks had left

**Saving a step twice.** A failed save's files were deleted at once, by threads on several machines that report to nobody. A second
try under the same names could lose a shard to a late deletion, after the leader had looked for it. That is why a stop used to wait for the next step.

| Option | |
|---|---|
| Number the tries in the directory's name | It changes the format of every commit and of the log's head. Not built. |
| Begin a generation from the workers' uncommitted state | Every worker would have to abort and connect again, and the jax engine's do not survive that. Not built. |
| Have each machine confirm its deletion | A stuck disk, or a spare that is cut off, would then hold up the stop. Not built. |
| **Delete only what can never be tried again** | Kept. Only the last granted step can be retried, so its files stay until a later step is granted or the generation ends. |

Every try writes the same bytes by an atomic rename, so a copy that is still under way from an earlier try does no harm. A counter in the grant
tells a new report from an old one. The price is that a full disk keeps the failed save's files for as long as the next batch is stuck.
The same path now covers a save that fails *during* the stop, which used to end the command with 1 at once. One test expected step 6 to be committed
after such a stop, once its batch came. It now expects step 5, with no batch and no error, and reads every shard back.

**An exact copy** could never cause a false commit. A worker writes only where the entry that began its generation is, and the leader reads each shard's
header in its own directory before it commits. But the agent recorded its start as soon as any coordinator had welcomed it, and after a write it may not exit with 2.
It now waits for a leader's first assignment, which names an entry that a copy of a stopped run lacks. A copy that is made *after* that entry is still found
only by the first save. We considered asking whether the directory's lock is held, but NFS mounted with `nolock` would then refuse the right directory.

**A spare that raises in its first step** is barred for 2 s, doubling to a minute, if a machine that has finished a step is away. So the run waits as it would
without the spare, and recovers if either comes right. The error still counts if a machine that has stepped fails too. The names of those machines are in the
coordinators' memory only, so after the only coordinator has restarted it does not know who is away, and three errors end the run as before.

**A slow standby** cannot both lend its workers early and promise exit code 2, since lending writes to the run. Never lending would make the leader wait for the slower
compiler. It now lends only to a leader whose command had the same job file, settings, seed, mesh and planning flags, which leaves imported modules and data as causes of a late refusal.

**The commit interval** is bounded by the quicker of the last two saves. That alone was not enough on paper, because one stall holds up two open saves. So a save's time counts from when the one before it settled.

**Processes that `build` starts** are marked, while it runs, by a random limit on file locks. Polling the command's children would miss the youngest. A variable
in the environment is missed by `fork` without `exec` and by `env -i`, and a descriptor is closed by `subprocess`. The price is one small process for as long as `build` runs.

## The fourth attack on the runtime

Three of its findings lost a commit and one reported a commit that was not there. The checker had missed them because it never
goes back, looks only at the latest commit, and never runs a finished command again.

| Fault | Cure |
|---|---|
| With etcd, `--from-step 5` gave up and collected step 10 before finding that step 5 had lost a shard. | The command only proposes the rollback in the log. The coordinator carries it out once a step has run from the restored state. |
| With local disks, older kept commits were copied again 10 s into a generation, and nothing waited for that. A second lost disk lost them. | A machine finishes no save until it has its copies of all kept commits. It also looks for vanished saves at each save. |
| With agents and nothing left to do, a missing shard gave exit code 0. | The command reads the commit on a shared file system. On local disks the agents verify and restore their copies. |
| After `--from-step 0` was stopped, the message advised the same command, which would delete the new commits. | Once the run has gone back, every such advice says to leave the flag out. |

A fifth attack found two more, both in etcd. A member wiped its data to join a majority that was another cluster; it now compares the
cluster's identifier first. And one flipped bit in one member's database, which etcd does not checksum, hid or damaged the last entry. The client now asks
the other members for an entry that is missing or fails its checksum, and for the one after the last. That does not repair the member, and a good
member that takes over 0.5 s to answer is not heard. Replaying the checksummed WAL would repair it, but only until etcd's first snapshot.

**Going back.** Three designs were weighed, and only the last was built.

- Verify the step before logging the rollback. That cannot cover `--from-step 0`, whose `init` or weights may fail on one machine only.
- Log the rollback at once, and put off the collection. The shards survive, but a failed command still changes what a resume and an export give.
- Propose it in the log's head, together with the run's new record. Readers see the old run, and coordinators the proposed one, so a
  restarted coordinator neither forgets the rollback nor does it twice. The next command without the flag withdraws it. The record has
  to wait too: otherwise a failed `--from-step 0` with other leaves would leave commits that no command could resume.

The rollback could have waited for the first new commit. But then a command that is killed after an hour of steps would be resumed
from the history that its user had given up, and the first save would need room beside commits that nobody wants.

**Restoring copies.** The agent gets the list of kept commits from the coordinator, on a connection of its own. Sending it with each
generation's start would put megabytes in front of the leases with `--keep 0`, and an agent need not be able to reach etcd.
What a save waits for is limited, or one lost old commit would stop the run for good:

| A copy is missing here, and | The save |
|---|---|
| a good one is found | waits until it is synced |
| this disk refuses it, or a working machine does not answer | fails, and the next one tries again |
| the only candidate gives read errors | waits for up to 20 s |
| only a machine outside the mesh may have one, or none has | goes on; the agent keeps trying in the first case |

An agent reads each older copy to its end once, and after that checks only its header and length. So the first commit after a
restart with `--keep 0` waits until the whole history has been read. Checking only headers would be quick, but would miss a corrupt disk.

**A finished run** on local disks could have been verified by saving its last step again. That would need room on the disk, and
leave one more copy of the state for each rerun. It waits 20 s for its agents, because they have normally left, and a command that
is repeated after the end should not hang. It then says that it has verified nothing.

## Other faults from the fourth and fifth attacks on the runtime

| Fault | Cure |
|---|---|
| Machines mixed two versions of the weights, a library, `evaluate` or the metrics' names, and a standby led with old source. | [run-identity.md](run-identity.md#two-more-things-needed-an-identity) |
| `--init-from ""` loaded any weights in the working directory. | It is refused, and `none` forgets remembered weights. |
| A stuck read of the weights, or a paused Orbax reader, was never reported. A read error ended the run. | They go through the disk's timer, and count as a shard's would. The reader is killed, not waited for. |
| Workers exceeded their bound by holding the last step's metrics, the weights' headers, or the job's source. | None of the three is held any more. |
| 79 MB of metrics a step, or 3.6 MB on a link of 50 Mbit/s, made leases run out for ever. | The worker leaves out what the event would. Large metrics are sent once, and again after 1.5, 3 and 6 s if no grant acknowledges them. The simulator now loses some. |

We thought that one copy in a heartbeat's way was harmless, as it was at 50 Mbit/s. The next attack tried 10, and 1,000 scalars with long names. Large metrics of
any kind now have a connection of their own, which carries each step's once.

## The sixth attack on the runtime

| Fault | Cure |
|---|---|
| A peer's copy that vanished was not restored if the agent had never listed it. | The copy service notes each shard as it stores it, and every save checks that those files exist. |
| With the newest log entry damaged, a `--from-step` that failed still gave up that entry's commit. | The log remembers the entry that it looked past. Until the run has gone back nothing later is collected, and restoring the entry still helps. |
| A standby from an earlier command carried out the proposal that a stopped `--from-step` had left. | A coordinator knows the entry in which its own command proposed, and withdraws any other proposal as it begins a generation. One whose proposal was withdrawn ends with an error, and does not train on from the latest commit. Withdrawing at the stop would have missed a command that is killed. |
| A full disk whose copies the next machine had taken failed every save after an abort, since it could not restore them. | It reads the other working machines' copies to their end, and has the next ones in the ring make up the number. A machine that keeps a copy in another's stead restores that too. |
| Saves that failed while restoring copies never called a spare. | A save now clears a machine's record only once it has passed every stage. Only the machine's own disk counts against it: if a silent peer did too, both would look stuck, and neither would be replaced. |
| A machine's saves vanished after it had reported one, while another's disk was slow, and that step was committed with one copy. | Just before it writes a commit, the coordinator asks the machines whether they still have the files, as it has always looked on a shared file system. If one has not, the generation ends. |

That last check leaves the time from the question to the log's write. No protocol can close this gap, since a disk may be lost right after its machine's
last word. A machine that does not answer within a second is believed. Otherwise every commit would depend on a new route, from the coordinator to each machine's copy service.

## The seventh attack on the runtime

All its eight faults were in the cures for the fifth and sixth. Three were in `meshcut etcd`, and are in [etcd.md](etcd.md).

| Fault | Cure |
|---|---|
| Shards that were cut short under a running agent were not restored. | The agent compares each file's size and time, and not only that it exists. |
| A flipped bit or a black hole on the metrics' connection stalled the run in silence. | A connection that carries nothing for 2.5 s while metrics are unacknowledged is replaced. At `--stall-limit` the step aborts. |
| While metrics were on their way, a divergence in a later step was not timed. | The grant says how far the workers have come. |
| A disk that is wiped after its copies were synced, and is then slow to say so, is not noticed before the commit. | Not cured: any check leaves a last moment. [storage.md](../docs/storage.md) now says so. |

## The second review of changed tests

An independent review read every test that these attacks' cures had changed. The replaced fault tests, for hangs on GPUs and for a stop after a failed save, are stricter,
and the simulator's stand-ins are as strict. It found five weakenings that nothing justified, and we made the edits that it proposed.

| Test | What was restored |
|---|---|
| A long operation on a GPU | The failure's reason is asserted again |
| The model fuzzer | In CI an ill-conditioned case fails, and a campaign prints each. The verdict can in principle excuse a wrong answer, though the review could not make it |
| Memory of `meshcut.jit` on workers | The old test is back beside the new ones |
| A cap that the uncapped plan meets | It runs with default options again |
| Tiling along a softmax | It counts the large arrays, since the scores are now stored either way |

No test checks that a hang is still found when `--longest-operation` is given.

## A fault test that was wrong on a slow disk

`test_the_decoder_ends_the_same_after_faults_at_random_moments` failed once under load, with 7 failures where it requires 8. It began each of its eight bursts of faults at the next
commit, which it took for a sign of recovery. But a save that was complete before a kill is still committed after it, as it should be. With other processes syncing the disk, two runs of five
began a burst on such a commit, 40 ms after the last, and the two bursts counted as one failure. The test now also waits for a `resume` after each burst. Its seed, faults and limits are the same.

An independent review agreed. On a throttled disk the old test failed 1 run of 4, and the new one passed 9 of 9, four of them throttled.

## The check after the seventh attack

An independent check ran at 777fafb, after the last change to the code, on loaded machines. Nothing was run again.

| Run | Faults | Records | Flags | Worst abort |
|---|--:|--:|--:|--:|
| The campaign, native engine | 138 | 24,339 | 0 | 8.7 s |
| The campaign, jax engine | 135 | 21,450 | 0 | 8.8 s |
| Seven machines, four jobs on local disks | 26 | 51,055 | **44** | 6.0 s |

It found no wrong bit, late abort or lost latest commit. **The run on seven machines stands as failed.** All its flags are in the two jobs with `--keep 0`, and come from
our cure for older commits. With 100 to 200 of them, each recovery held the next commit for 20 to 35 s, even after a plain pause. With `--keep 2` it usually took 1 to 2 s.

| Flags | What happened |
|--:|---|
| 1 | 100 s without a commit, under overlapping faults, against a limit of 90. |
| 12 | Commits 348 to 392 were lost. One disk was cut short and another emptied 40 s later, with no commit between. That is beyond the promise, but only because healing was so slow. The export named the damage. |
| 31 | A stop took 21 s, and the recorder goes on after 15, so it inspected runs that were still live. Every reported step was committed. |

This is not cured. We suspect, but have not measured, that the coordinator's reading of the log dominates: it reads every kept entry from etcd, one at a time, in each generation.
A range read, a cache of entries, and skipping shards whose size and time are unchanged are the things to try.
[Healing has since been rewritten](bugs/long_history_stops_training_after_a_lost_machine.md). That run's job and recorder were not kept, so it has not been repeated unchanged.
A like run, of seven machines as processes with `--keep 0` and about 300 commits, had all its copies again after each of six faults: a pause, a disk cut short, and four emptied.

It also saw a coordinator that regained the lead report a stale `failure`, and a false `links` event during healing. And its job under a cap of 11 MB now gets 1,500 microbatches,
predicted at 52 s a step, where the last check's plan took 0.014 s. Under 12 MB the plan is ordinary. That has since been [reproduced with a like job, and cured](bugs/one_microbatch_for_each_row.md).

**Not checked:** exports after the run for those two jobs; 13 digests and 2 aborts in the campaigns; five members of etcd; any accelerator.

**The run was later rebuilt from this description,** on a copy of the last round's independent recorder and judge. It had seven machines as processes with local disks, 12 workers, two coordinators,
a spare, three members of etcd with TLS, links of 200 Mbit/s, two busy loops and `--keep 0`. After 100 commits came 25 faults of the same kinds, one of them a disk cut short and its neighbour's
emptied 40 s later. The limits were 90 s for a commit and 15 s for a stop. It differs in having that check's job, and only the two jobs with `--keep 0`, each on its own seven machines.

| Commit | Seed | Engine | Faults | Commits | Flags | Worst abort |
|---|--:|---|--:|--:|--:|--:|
| 43978e2 | 1 | native | 25 | 358 | 0 | 6.0 s |
| 6755f9c | 2 | native and jax, side by side | 50 | 359 and 319 | 0 | 8.7 s |

A first start ended before any fault, because its script had not started the machines.

**A second rebuilding,** with the code of ea4983c2's own change but before some unrelated ones, took the two kinds of job that the first lacked: `--stages 3`, and recomputation under a cap.

| | |
|---|---|
| As in the original | Seven machines with their own disks and boot IDs, 12 workers, two coordinators, a spare, three members of etcd, 200 Mbit/s, busy loops, exports throughout, `--keep 0`, 26 faults of its kinds, and limits of 90 and 15 s |
| Not as in the original | The job, the recorder and the order of the faults, which were not kept. The cap, which was 9.5 MB. Two jobs on seven machines each, where four shared seven; the record does not say which two had `--keep 0`. TLS. Three cores for everything, shared with tests |

Each job got through its 26 faults, with over 330 commits. The worst abort took 9.5 s and the worst recovery 52 s, and all copies were made again. **It has 4 flags, and so has not passed:** in each job, `status` twice gave no answer in 95 s.
That was at the same two times in both, while tests ran at a higher priority on the same cores. That is the likely cause, but it was not shown. This verdict covers the faults only: the last exports, one job's stop and the comparison of bits had not ended.
An earlier start was stopped after 8 and 10 faults to free the cores. Its one flag is the abort after a kill that it was stopped too soon to record as a fault.

**A third rebuilding passed.** It is the second's job, recorder, judge and limits, unchanged, so it differs from the original in the ways above. It had four cores, which only a fuzzer at the lowest priority shared.

| Commit | Seed | Faults | Commits | Steps compared | Exports compared | Flags | Worst abort | Worst recovery |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| b72e954f | 3 | 52 | 335 and 372 | 1,866 | 149 | 0 | 8.6 s | 33 s |
| b25a9153 | 4 | 52 | 342 and 367 | 1,929 | 145 | 0 | 8.6 s | 36 s |

Every step, digest and export had the bits of an undisturbed run, and floats were within 2.9e-7 of `jax.jit`. All copies were made again, and each job stopped in time and was resumed to its end.
The second row was run because etcd's members and the choice of devices had changed since the first. There was no other start.

An independent review held these two rows against the records, the scripts and the judge. The figures are right, but for the commits, which count up to three events twice. **This is a rebuilding, and not the original run unchanged.** It also differs in these ways:
its machines are processes on one, etcd's members have three machines of their own, and exports use the seven machines' directories, where the original had an eighth. Each fault waits until the run has committed again after the one before,
so only the two pairs overlap, whereas the original's 100 s without a commit came under overlapping faults. Between the disk that was cut short and the one that was emptied came 27 commits or more, where the original had none.
The judge excuses a reader that fails during a fault, as the promise does, and four or five exports and one `status` did in each job. At the end it exported 15 of each job's kept commits, and counted the files of the rest.

**Why `status` had been silent.** For the first row the kernel's counters were read for 98 of its commands. None used over 1.8 s of processor time, and three quarters of all their time went on waiting for a core. The slowest took 21 s.
On its own, with 400 kept commits, it read the log in 1.1 s, and in at most 3 s with any one member of etcd paused. It asks no holder of shards. It does make a request for each kept commit, so it grows with `--keep 0`, but that is far from 95 s.
The second rebuilding had three cores and tests at a higher priority, and its exports were slow at the same times. So starvation explains its flags, though no counters were kept then to prove it.

Two small clusters with several agents and devices on each host lost all of one host's disks six times. Bits and exports were right, and a run that was left with one device committed nothing, even after a restart.
They had one flag: a standby that was still starting when the run was stopped ended after 17.8 s, [once it had compiled](bugs/cut_off_standby_misses_the_stop.md).

The checker's campaign on local disks ran with TLS at 466e242, with seed 0: 86 faults, no lost commit, and **3 violations**. Two were [a `train` that started before etcd](bugs/train_starts_before_etcd.md), since fixed.
The third stands. In `0-move-1` the leader was killed after a move's commit and before its `moved` event. No worker reported an abort, probably because none was in a step, and the run resumed from that commit within a second.

## The independent check of the last round

An independent check held real clusters against [the fixed list of promises](promises.md). It shares no code with `checker/`. Every node is its own
process, two clients run `export` and `status` throughout, and four clusters and two busy processes share six cores. A full CI shared the machine.
At 43807c4 it broke eight promises: P6, P30, P43, P46, P47, P48, P56 and P62. Every run is listed, and none was repeated until it passed.

| Run | Commit | Seed | Scenarios | Faults | Steps | Exports | Worst abort | Flagged |
|---|---|--:|---|--:|--:|--:|--:|---|
| 1 | ab4c157 | 270105 | all 19, unchanged | 81 | 4,074 | 447 | 8.0 s | P46, P47, P56, P62 |
| 2 | 0b78aaf | 270106 | 16 added ones | 40 | 2,818 | 238 | 7.0 s, but for P43 | P43, P48; by its own mistakes P47, P56, P62 |
| 3 | 0b78aaf | 270107 | the two for `--from-step`, mended | 6 | 516 | 58 | 0.2 s | by its own mistake P47 |
| 4 | with the fix below | 270105 | `dead-disks`, unchanged | 2 | | | | none |
| 5 | c971de3 | 270109 | all 19, unchanged | 81 | 4,247 | 417 | 17.7 s | P41, P46, P47, P48, P56, P62 |

**No run had a wrong bit or lost a commit.** Floats were within 2.3e-7, and no worker passed 82% of `process_bytes`. P6 and P30 now hold, and so does P48 with 600 commits.
In run 1 the judge caught all 15 doctored records.

Run 1 has kills, pauses, held threads, cuts, flipped bits, slow links, strangers, skewed batches, losses of power, full, stuck, dead, old, empty and corrupt disks,
and attempts to outvote etcd. The added scenarios all run without `--trust-network`. They have:

- etcd with TLS, whose members are paused, emptied, outvoted and lose power;
- a NaN under either policy, with a worker or the leader killed as it appears, and lost disks and power afterwards;
- `--from-step` to 0 and to a kept step, stopped or killed before its first step, and killed just after it;
- the workers for GPUs, with CPUs standing in and a fake for the compiler that certifies their memory;
- a standby with another `--keep`, a read-only disk that has the last copies, and a holder that is lost between its sync and the commit;
- one machine with other data, from its restart or from the middle of the run, and a loop's trips that change after the batch was hashed.

| Broken | What the record showed | Standing |
|---|---|---|
| P43 | With trips changed after hashing, and a long computation next, the abort came after 25 s on the native engine and 35 s on the jax engine. The step was not reported. Run 1 does not show it, only because comparing batches hides it. | Known: `divergence_in_long_step_found_late` |
| P46 | Overlapping pauses of a machine and the leader aborted a step. | Known: `two_brief_pauses_abort` |
| P46 | 10 Mbit/s behind a queue of 1,000 packets aborted a step on the native engine. | Known: `slow_link_deep_queue_false_abort` |
| P47, P56 | A link that drops large packets ended the run, and the spare was not tried. | Known: `lost_large_packets_end_the_run` |
| P56 | A minute without etcd ended the run. | Known: `minute_without_etcd_ends_run` |
| P62 | A new leader reported a failure of step 78 after commit 96. | Known: `new_leader_reports_stale_failure` |
| P47, P61 | After the leader's disk died, exports showed commits again within 28 s, but no `events.jsonl` did. | New, and [fixed](bugs/leaders_dead_disk_hides_its_events.md) |
| P48 | On stand-ins, the first step after a resume took 18 s, where the check allows 15. | Every recovery [compiles again](../docs/accelerators.md#the-memory-bound). Nothing waited for data. The flag stands |

**Run 5** broke P46 (the two pauses), P47 (the large packets), P56 and P62 as above, and `dead-disks` passed. It also flagged an abort after 17.7 s (P41), and standstills of 17 and 68 s (P48).
The first two fall in the same 15 s, in which three separate clusters and their recorders wrote nothing, and a client took 14 s. During the third, the only other cluster also wrote nothing,
and a client took 72 s. That points to stalls of the whole machine, which we have not proved. These flags stand until a run on a quiet machine.

**Looking for regressions.** The slow link had not aborted this check at 43807c4. There the same scenario and seed passed once more, and five such faults
at the leader's link (seed 270108) aborted nothing on either commit. So one abort is all the evidence, and it neither shows nor excludes a regression.
The stand-ins' scenario at 43807c4, under less load, took 7 to 17.5 s from a resume to the next step, and broke P62.

**Mistakes in the added part.** Run 2 gave `--from-step` to a run with a standby, which is rightly refused with code 2, so those two scenarios never went back. Run 3 uses one coordinator.
The judge wanted the wrong commit kept before a NaN when `status` raced with the next commit. After going back, it also waited for a commit beyond those that
had been given up. Both were mended, and the same records were judged again: those flags went, and no other changed.

**Not checked:** a real GPU, and memory on stand-ins; Slurm; five members of etcd; jumps of the clock; a deliberate attacker; any job but one small one, and so
P5, P7, P9 to P12, P18 to P20, P22, P23, P50 to P52, P54, P63, P65 and P66; a change after hashing that no collective depends on, which nothing would notice.

## The independent check, repeated

A second independent check repeated the one above after the fixes to deadlines, leases, outages and memory, and added their faults.
The earlier limits, timing and workloads are unchanged. Every run is listed, and none was repeated until it passed.

| Run | Commit | Seed | Scenarios | Faults | Steps | Exports | Worst abort | Flagged |
|---|---|--:|---|--:|--:|--:|--:|---|
| 6 | 43978e2 | 270110 | all 19, unchanged, starting on a quiet machine | 81 | 4,240 | 456 | 8.2 s | P46, P47, P56 |
| trial | 00601bc | 270111 | 4 new ones | 14 | 395 | 98 | 8.6 s | **P46**; by its own mistake P47 |
| 7 | 29e6ea1 | 270112 | all 19, unchanged | 81 | 4,464 | 359 | 7.5 s | none |
| 8 | 29e6ea1 | 270113 | the 16 that were added above | 44 | 2,673 | 248 | 7.0 s | none |
| 9 | 29e6ea1 | 270114 | 13 new ones | 64 | 2,285 | 354 | 9.0 s | none |
| 10 | 29e6ea1 | 270115 | 6 with more pauses | 32 | 1,452 | 144 | 9.9 s | none |
| 11 | 29e6ea1 | 270116 | 4 that repeat run 10's worst fault | 20 | 530 | 100 | 11.0 s | **P42** |
| 12 | with the fix of 6e3908a | 270116 | the same 4 | 20 | 526 | 105 | 10.9 s | **P42** |
| 13 | with the fix of 6e3908a | 270117 | the 3 unchanged ones with slow links or lost large packets | 10 | 253 | 95 | 8.4 s | none |
| 14 | 6e3908a | 270118 | all 19, unchanged | 81 | 4,299 | 426 | 8.7 s | none |
| 15 | 6e3908a | 270119 | 2 that pause the same processes twice | 14 | 782 | 61 | none | none |

**No run had a wrong bit or lost a commit.** Floats were within 2.3e-7, and no worker passed 90% of `process_bytes`, apart from those that were inflated on purpose.
Run 6 had only the known issues of its commit: two brief pauses, lost large packets and a minute without etcd. Run 5's abort after 17.7 s did not recur in it, or later.

The later runs shared 32 cores with each other and with a full CI, at loads of up to 200. A process beside runs 16 to 24 never overslept by more than 0.03 s,
or took over 0.2 s to sync. So the machine never stalled, and the flags are Meshcut's.

| Broken | What the record showed | Standing |
|---|---|---|
| P46 | The leader paused for 3 s, and then one agent without its workers. A step was aborted. | New, and [fixed](bugs/pauses_of_leader_and_agent_add_up.md). The same fault passed in runs 9 and 10 |
| P42 | Large packets were lost, and then the workers paused briefly. In 3 tries of 20 the abort took over 10 s. | New, and [partly fixed](bugs/pause_hides_lost_large_packets.md). **One try of 20 still took 10.9 s**, which is a known issue |

The new scenarios run on both engines, but for the last item:

- cuts of every kind, frozen workers, held threads and lost large packets, each behind a chain of brief pauses of workers, agents, the leader or everything.
  A worker that was briefly paused gets no more than the 10 s. But for lost large packets, the latest abort took 9.2 s;
- pairs of overlapping brief pauses, in each order, of a worker, an agent and the leader;
- a lost address, a firewall that resets connections, and a machine whose new workers never start or freeze;
- a flipped bit early in a message of 20 s, and XLA's threads blocked while a peer computes;
- a worker that is inflated beyond its bound, which ended the run with its steps committed;
- an agent that cannot reach the leader, with no spare;
- copies of an old commit that change by one bit, and then the loss of another disk.

**The stand-ins** kept P48 in run 8, with at most 10.2 s from a resume to a step. The margin depends on free cores. In a separate probe each worker spent
5 s of processor time in that interval, which is when it compiles. At a load of 140 its two recoveries took 17.8 and 12.8 s, so the check's 15 s can still be missed. Nothing waits for data.

**The earlier mending of the judge was reviewed.** It changes only what is expected around `--from-step`, NaNs and stand-ins, and no limit. Run 6's records get the same
verdicts from both judges. Two things are lenient, in the added scenarios alone: the kills beside a NaN or `--from-step` are not held to the 10 s, and excuse any abort for 30 to 60 s.

**The trial's mistake** was to write beneath a mounted file system, which the kernel refuses. Copies are now changed through the file system, which moves their change
time. So decay that only the scrub could find was **not checked**. Nor was anything that the check above left out, or a chain of pauses or a queue of over 6 s that
keeps a healthy machine from its leader throughout, which is a known issue.

## The check on a6db33b

The unchanged check, with seed 270131, ran beside the reproductions of all known bugs. It broke no promise in 19 scenarios with 81 faults. The slowest abort took 8.5 s.
The added faults were not run again.

## A third independent check

The earlier limits, timing and workloads are unchanged. Every run is listed, and none was repeated until it passed. [promises.md](promises.md) has the verdicts.

| Run | Commit | Seed | Scenarios | Faults | Steps | Exports | Worst abort | Flagged |
|---|---|--:|---|--:|--:|--:|--:|---|
| 16 | 9876dfb | 270216 | all 19, unchanged | 81 | 4,464 | 342 | 7.6 s | none, but see the third bug |
| 17 | 9876dfb | 270217 | 35 that were added before | 140 | 6,410 | 704 | 10.6 s | **P42**; by its own mistake P15 |
| 18 | 9876dfb | 270218 | 20 new ones | 54 | 6,377 | 420 | 5.1 s | **P56**, twice; by its own mistakes P47 and P57 |
| 19 | 9876dfb | 270220 | 2 that kill a starting command's processes | 2 | 635 | 40 | none | **P56**, in 14 tries of 20 |
| 20 | 71c9b60 | 270220 | 16 new or mended ones, with those 2 and the one that first showed it | 39 | 5,045 | 301 | 7.3 s | by its own mistake P15 |
| 21 | 71c9b60 | 270216 | `dead-disks`, unchanged | 2 | 438 | 13 | none | none |
| 22 | 9876dfb | 270222 | 2 that restart the standby | 6 | 1,629 | 108 | none | **P61**, in 6 tries of 6 |
| 23 | 481265a | 270222 | the same 2, and `decay` mended | 10 | 1,503 | 53 | 5.0 s | none |
| 24 | 481265a | 270224 | all 19, unchanged, nine at a time | 81 | 4,421 | 295 | 7.5 s | none |
| 25 | e10ceb53 | 270301 | the same, after the last fixes | 81 | 4,445 | 408 | 8.8 s | none |

**No run had a wrong bit or lost a commit.** Floats were within 2.3e-7. The runs shared 32 cores with other work, at loads of up to about 200. A process beside runs 16 to 24 never overslept by
half a second, so the flags are not the machine's.

| Broken | What the record showed | Standing |
|---|---|---|
| P56 | A process of a `train` that was starting was killed, and the command ended with a traceback. | New, and [fixed](bugs/service_killed_while_its_command_starts.md). With run 19's seed, none of 40 tries failed in run 20 |
| P55, P56 | The run was stopped while the standby was cut off. The standby never ended. | New, and [open](bugs/cut_off_standby_misses_the_stop.md) |
| P61 | A standby that had restarted got no events for 76 s. The judge saw only a slow recovery, within its limit. Run 21 did not show it again, and run 22 did every time. | New, and [fixed](bugs/restarted_standby_gets_no_history.md). Run 23 has run 22's seed |
| P42 | Large packets were lost behind brief pauses, and one abort took 10.6 s. | [Known](bugs/pause_hides_lost_large_packets.md), and narrowed since. This fault was not run again here |

The new scenarios have, most of them on both engines:

- three faults at a time, on any machines and members of etcd: pauses, kills, cuts and losses of power, each with its own start and length;
- five members of etcd, of which two miss commits and two lose them, and an etcd that starts after the run;
- a link that damages every large packet, a cut between the coordinators, a cut of the port for copies, and 11 kills of a fork server;
- floods of silent connections at every port, with kills meanwhile, and a search for the secret in all packets, command lines and logs;
- the smallest range of ports through seven faults, with a count of open files, and restarts of the only coordinator;
- killed loaders, a batch that raises, and a job file that is edited while each kind of process is replaced;
- one or two machines that run for a quarter of the time;
- a stop, or the last step, in the middle of another fault, and an agent that is told to leave while nothing can be committed.

**Mistakes in the added part.** Each was mended, and the scenario run again.

- `decay` inflated a worker while one `train` was still starting. That command came after the run's end, and rightly waited to resume it (runs 17 and 20). It now waits for that command first.
- The count of open files began before the cluster was started (run 18).
- An agent was expected to end while its own disk was frozen (run 18). Its machine left the mesh at the stall limit, but the kernel ends no process in that wait, so the command ended only after the thaw.
  Another machine's disk is now frozen.

Runs 19 and 22 were made after their fixes were written, on the older commit, to see the faults fail. **Not checked:** real GPUs, Slurm, jumps of the clock, decay that only the scrub finds, and any job but one.

**Run 25** was made once, by another independent reviewer, at a load of about 90. Its judge caught 15 of 15 doctored records, and flagged none of the 45 promises that it observes.
The slowest recovery took 26.9 s, and no worker passed 85% of `process_bytes`. It has only the 19 original scenarios, so it says nothing about the faults of the known issues, or those
that only runs 17 to 23 have. Nothing that was changed after e10ceb53 has been through this check.

## The checker on the jax engine

**The whole campaign,** `python -m checker campaign --engine jax --lanes 10`, was run on b72e954f with seed 0, at loads of 61 to 105. Its 39 runs had **149 faults and no violation.**
The slowest of the 89 aborts took 8.67 s, and bits were compared 5,852 times. The judge could not check one fault that found nothing to strike, or 10 digests and one export of steps that the undisturbed run does not show.

Before that, the same campaign was started on d2e87cd with seed 0, on three shared cores of a machine at loads of 130 to 240. **It did not finish:** there was time for 12 of its 39 runs.
Those had 55 faults, and the judge found no violation. The undisturbed runs come last, so their bits were not compared.

An earlier start had four runs at a time, two builds and other tests on the same three cores, and was stopped. Four of its seven finished runs were flagged. Three of those gave up
waiting for a first commit, or for a restarted machine. The fourth was flagged twice for slow progress. The same four scenarios were clean at two runs at a time.

On stand-ins, the three runs of `tests/accelerators/test_campaign.py` had 10 faults, and no violation before the comparison with an undisturbed run. In an earlier start, at a
low priority on those cores, two of them gave up waiting for their first commit.

## A fourth independent check

The earlier limits, timing and workloads are unchanged. Every run is listed, and none was repeated until it passed. All have the seed 280101.

| Run | Commit | Scenarios | Faults | Steps | Exports | Worst abort | Flagged |
|---|---|---|--:|--:|--:|--:|---|
| 26 | b72e954f, but see the mistake | all 19, unchanged | 81 | 4,613 | 379 | 7.3 s | none |
| 27 | the same | 7 new ones | 17 | 1,379 | 111 | none timed | **lost commits**, which the judge saw as P47 and P56 |
| 28 | b72e954f | 16 of the 73 that were added before | 66 | 4,111 | 310 | 12.0 s | **P42**, **P48** |
| 29 | with the first form of the fix | `late-host` | 1 | 251 | 15 | none timed | none |
| 30 | b25a9153 with the fix | `late-host` | 1 | 249 | 19 | none timed | none |

**No run had a wrong bit.** Floats were within 2.3e-7, and no worker passed 85% of `process_bytes`, but for one that was inflated. In run 26 the judge caught 15 of 15 doctored records.
The runs had ten of 32 cores, at loads of up to 197. A process beside them never overslept, or waited for a sync, for over 0.15 s. Runs 27, 29 and 30 had no busy processes of their own.

| Broken | What the record showed | Standing |
|---|---|---|
| P26, P33 | A second host joined after the first had filled the mesh, and got no copies. The first host's device was then lost, and every commit with it. The commands ended with code 1 and named the shards. | New, and [fixed](bugs/late_host_gets_no_copies.md) |
| P42 | Large packets were lost, and then the leader's machine, all workers and all agents paused in turn. On the jax engine the abort took 12.0 s. The native engine, and three other chains of pauses on both, were in time. | [Known](bugs/second_fault_hides_lost_large_packets.md), but later than was seen before |
| P48 | On stand-ins, the first step came 15 to 22 s after four resumes. | [Known](bugs/gpu_workers_compile_in_every_recovery.md) |

The new scenarios have:

- disks from an earlier etcd cluster, which had the same addresses and a longer run of the same name. One of three members, or two of five, return with them after all were down, or after others had missed commits.
  With three members, one also returns while one or both of the others run on;
- edits to `batch` between resumes of a run whose batches have taken over 10 s, on both engines. Three that change one earlier batch were refused with code 2, and changed no file. After a comment, or an edit to a batch that is yet to come, the run went on with the same bits;
- machines that share a boot ID and a device, and so are one host. The second host is lost, perhaps the leader or the whole first host restarts, and then the first host's device is lost, before or after the second returns.
  The run waited, and lost nothing, on both engines;
- the second host that comes late.

Run 28 has etcd with TLS, lost holders, `--from-step`, NaNs under either policy, other data, trips that change after hashing, stand-ins, three faults at a time, floods, loaders, decay, and cuts behind brief pauses.

**A mistake.** For 17 s of runs 26 and 27, a draft of that fix lay in the tree that they ran from. Commands that started then may have loaded it, as in `large`, `shared-network` and `etcd-away`.
All that it adds is a move, and neither run has a `moved` event. `late-host` had ended by then. Run 28 had a tree of its own.

**Not checked:** the other 57 added scenarios, for lack of processor time; real GPUs, Slurm, jumps of the clock, and any job but one.

## The check after the last fixes

All runs were made at d907cb36 with the seed 280102, each once. The limits, timing, workloads and judge are those of the fourth check, and nothing in the tree was edited meanwhile.

| Run | Scenarios | Faults | Steps | Exports | Worst abort | Worst recovery | Flagged |
|---|---|--:|--:|--:|--:|--:|---|
| 31 | all 19, unchanged | 81 | 4,481 | 419 | 7.4 s | 42 s | none |
| 32 | the 7 of run 27 | 17 | 1,446 | 119 | none timed | 30 s | none |
| 33 | 6 of those of run 28 | 22 | 1,943 | 132 | 8.5 s | 31 s | none |
| 34 | 6 more of those | 23 | 1,505 | 118 | 4.9 s | 20 s | none |

**No run had a wrong bit, a lost commit or a late abort.** Floats were within 2.3e-7, and no worker passed 85% of `process_bytes`, but for one that was inflated. In run 31 the judge caught 15 of 15 doctored records.
The runs overlapped, on 20 of 32 cores that they shared with the full CI, at loads of up to 247. So the times are no measurements. From the third minute on, a process beside them never overslept, or waited for a sync, for over 0.1 s.
Runs 32 and 34 had no busy processes of their own.

- Run 32 has the host that comes late, which lost every commit in run 27 and none now.
- Run 33 has etcd with TLS, lost holders, `--from-step`, other data, several faults at a time, and the lost large packets behind pauses that took 12.0 s in run 28. They were in time with this seed, which does not show [that issue](bugs/second_fault_hides_lost_large_packets.md) to be gone.
- Run 34 has NaNs under either policy, loaders, decay, floods, a search for the secret, and trips that change after hashing.

**A review of d0e6d6c7,** by reading and in the simulator, found no way to lose data. It found [one more way for two agents in one directory to end a run](bugs/two_agents_in_one_directory_end_the_run.md), which b72e954f has too.

**Not checked:** the other 61 added scenarios, among them the stand-ins that broke P48 in run 28; the newest JAX, real GPUs, Slurm, jumps of the clock, and any job but one.

### The campaigns and the scripts on that code

Each was run once at d907cb36, beside the full CI, at loads of up to about 220.

| | Runs | Faults | Violations | Worst abort | Not checked |
|---|--:|--:|--:|--:|---|
| The checker's campaign, native engine, seed 0 | 38 | 152 | 0 | 8.7 s | 10 digests, and one fault that met no running step |
| The same, jax engine | 39 | 148 | 0 | 8.7 s | 11 digests, and two faults that found nothing to strike |

Of the 138 reproductions of known bugs, 135 exited with 0 on JAX 0.10.2. One of the other three needs JAX 0.12.2, and [two cannot set up their fault](promises.md#the-scripts-that-did-not-exit-with-0).
The 36 for answers and memory all exited with 0 on JAX 0.12.2. So did the 60 older reproductions, on 0.10.2 but for the two that need the newest.

## A fifth independent check

All runs were made at 8c232e7d with the seed 280103, each once. The earlier limits, timing and workloads are unchanged, and so is the judge.
The scenarios of run 27 were lost with a machine, so the host that comes late was written anew.

| Run | Scenarios | Faults | Steps | Exports | Worst abort | Worst recovery | Flagged |
|---|---|--:|--:|--:|--:|--:|---|
| 35 | all 19, unchanged | 81 | 4,348 | 413 | 7.6 s | 27 s | none |
| 36 | 6 new ones | 6 | 1,297 | 84 | 0.1 s | 24 s, and two never | **P33**, **P47**, **P56**, **P59** |
| 37 | 2 more new ones | 2 | 183 | 12 | 0.1 s | 1 s | **P59**, twice |
| 38 | 7 that were added before | 26 | 1,662 | 178 | 7.2 s | 39 s | **P48** |
| 39 | 5 more of those | 22 | 1,237 | 163 | 5.0 s | 46 s | none |

**Every flag is a bug that was known at that commit, and one of them lost commits.** No step, digest or export differed from the undisturbed run's. Floats were within 2.3e-7, and no worker
passed 85% of `process_bytes`, but for one that was inflated. In run 35 the judge caught 15 of 15 doctored records. The runs overlapped, on ten of 32 cores, beside the full CI at loads of up to 127.
A process beside them never overslept, or waited for a sync, for over 0.15 s. Only run 35 had busy processes of its own.

| Broken | What the record showed | The bug |
|---|---|---|
| P33, P47, P56 | A late host had two sound agents, and one that died whenever it worked. Both moves went to that one. The first host's device was lost 98 s after the first move, and **every commit with it**. | [A restarting agent](bugs/restarting_agent_keeps_copies_from_its_device.md) |
| P47, P56 | A spare that mounted a working agent's directory took the ranks of two lost machines, ahead of a sound spare. The run ended with code 1. | [Two agents in one directory](bugs/two_agents_in_one_directory_end_the_run.md) |
| P59 | A resume **went on with code 0** after an edit, to a module imported by a computed name, that changed `batch(4)`. It did so in a short and a long run if only that batch imports the module, and in a long run if all later ones do. | [An edit to `batch`](bugs/edit_to_batch_in_a_long_run.md) |
| P48 | On stand-ins, no step came for 15 to 18 s after three resumes. | [Workers compile again](bugs/gpu_workers_compile_in_every_recovery.md) |

- Three of run 36 held: a sound host that comes late before the first one's device is lost; the same on the jax engine, with the late host away at the loss; and the edit in a short run whose later batches all import the module.
  That refusal is why run 37 was added.
- Run 38 has etcd with TLS, stand-ins, `--from-step` and NaNs under either policy. Run 39 has loaders and an edited job file, lost holders, decay, other data and a cut of the port for copies.

**Not checked:** the other 61 added scenarios; the rest of run 27, such as disks from an earlier etcd cluster; the newest JAX, real GPUs, Slurm, jumps of the clock, and any job but one.

## A review of the two fixes for hosts

Someone who had written neither 94f5b450 nor 87774bfd ran the four scenarios with hosts of run 36 again, and four new ones. Each was run once on each tree, with the seed 280103 and the same judge, at loads of about 60 to 90.

| Scenario | At 58fc6841 | With the fix for [a mounted directory](bugs/mounted_directory_passes_for_a_device.md) |
|---|---|---|
| A late host; the same on the jax engine, away at the loss | held | held |
| A late host with an agent that dies whenever it works, which had lost every commit | held | held |
| A spare in a working agent's directory, and two losses, which had ended the run | held | held |
| New: that, and then the shared directory's device is lost | held but for `serve` | not run |
| New: the same, and the leader dies as the sound spare starts | held but for `serve` | held but for `serve` |
| New: the sound spare is killed for 3 s instead | **P47**, **P56**: the run ended with code 1, which is [open](bugs/two_agents_in_one_directory_end_the_run.md) | not run |
| New: a host mounts a directory of the mesh's only device, beside a sound spare, and that device is lost | **P33**, **P47**, **P56**: every commit was lost | held |

After the run, the judge expects `meshcut serve` to start on every machine. In the shared directory, one of the two tried the other's address and was refused with code 2, which the judge flags as P56.

## The check on the final code

Someone who had written none of the code made these runs at 3fa73701, each once. Run 40 has the new seed 280104, and the others 280103. The limits, timing, workloads and judge are unchanged, and nothing in the tree was edited meanwhile.

| Run | Scenarios | Faults | Steps | Exports | Worst abort | Worst recovery | Flagged |
|---|---|--:|--:|--:|--:|--:|---|
| 40 | all 19, unchanged | 81 | 4,561 | 334 | 8.4 s | 33 s | **P30**, **P46** |
| 41 | the 8 of runs 36 and 37 | 8 | 1,561 | 62 | 0.1 s | 51 s | none |
| 42 | the 7 of run 38 | 26 | 1,569 | 159 | 6.9 s | 47 s | **P48** |
| 43 | the 5 of run 39 | 22 | 1,483 | 159 | 5.0 s | 46 s | none |
| 44 | the reviews' 5 with mounted directories | 5 | 2,154 | 78 | none timed | 8 s, and one never | **P47**, **P56** |
| 45 | 2 that were added before | 7 | 754 | 63 | 5.1 s | 6 s | none |

**No run had a wrong bit, a lost commit or a late abort. Run 40 did not pass, and found one new bug,** in the order of reports. Floats were within 2.3e-7, and no worker passed 85% of `process_bytes`, but for one that was inflated.
In run 40 the judge caught 15 of 15 doctored records. The runs overlapped, on 12 of 32 cores, beside the full CI, a fuzzer and other tests, at loads of up to 216. So the times are no measurements.
A process beside them never overslept, or waited for a sync, for over 0.3 s. Only run 40 had busy processes of its own.

| Flagged | What the record showed | Verdict |
|---|---|---|
| P30, run 40 | A leader was paused between the commit of step 180 and its event. It woke and reported 180, just after its successor had reported 180 and 183. The digests were right. | **New,** and [partly fixed](bugs/woken_leader_reports_an_old_commit.md). The simulator shows it at 8c232e7d too. |
| P46, run 40 | One machine's `batch(173)` was given other trips while step 154 ran, since batches are made ahead. The workers aborted 5.6 s later, as they reached that step, and named the leaf and the machine. | The abort was right, and the scenario is wrong: it expects that step within a second, and had closed the fault after 3.5 s. It was replaced, as below. |
| P48, run 42 | On stand-ins, no step came for 20 to 44 s after eight resumes. | Known: [workers compile again](bugs/gpu_workers_compile_in_every_recovery.md). It had been 22 s at most. |
| P47, P56, run 44 | The only spare with a directory of its own was killed as it began to work. The run ended with code 1, and named two agents in one directory. | Known: [two agents in one directory](bugs/two_agents_in_one_directory_end_the_run.md). |
| P56, run 44, twice | After the run, `meshcut serve` in the shared directory tried the other agent's address, and was refused with code 2. | As in the review above. The code is documented, and the judge does not expect it. |

- An independent review of the record agrees on P46. The batch was made 19 steps ahead, and the window closed at 3.5 s, after step 165. Step 173 was reported at 5.49 s, and all six workers aborted step 174 by 5.57 s.
  So the fault was replaced. Its window now lasts until the step with that batch is reached, and every abort must come within the same 10 s of that, without the old second of slack. An abort of an earlier step is still flagged.
  Its author tried it in three short runs, which held. In one the step came 3.6 s after its batch. Someone else [has checked it](test-reviews.md#the-promise-checks-skew-fault).
- Run 41 has the late host that lost every commit in run 36, the spare in a working agent's directory, and the three edits that a resume had missed. All held.
- In run 44 three scenarios lost the device of a mounted directory, and no commit with it. In another, a spare showed a mount, and the other device had every shard after the next recovery.
- Run 45 has floods, a search for the secret, a link that corrupts, parted coordinators and 11 kills of a fork server. It was added so that P52 and P66 have a run on this code.

The test files that [promises.md](promises.md) says passed were run once beside these, with no failure. One test was skipped, for lack of f16 arithmetic.
**A review of 420cbe44,** by reading and in the simulator, found [two ways in which mounts still leave a shard on one drive or one host](bugs/mounted_directory_passes_for_a_device.md#a-second-review). One of them came with that commit.

**Not checked:** the other 59 added scenarios; the newest JAX, real GPUs, Slurm, jumps of the clock, and any job but one.

## The check after the last fix

c04570d1 changed the dating of `commit` events after the runs above. Someone who had written none of the code then made these two runs on that source, each once, and no others. Nothing in the tree was edited meanwhile.

| Run | Scenarios | Seed | Faults | Steps | Exports | Worst abort | Worst recovery | Flagged |
|---|---|--:|--:|--:|--:|--:|--:|---|
| 46 | all 19, unchanged, so with the old `skew` | 280105, new | 81 | 4,512 | 409 | 7.5 s | 27 s | none |
| 47 | `local-disks`, and 4 with the [new `skew`](test-reviews.md#the-promise-checks-skew-fault), among them `jax-shared` | 280104, as in run 40 | 31 | 1,152 | 94 | 8.5 s | 27 s | none |

**Both passed.** Floats were within 2.3e-7, and no worker passed 84% of `process_bytes`. In run 46 the judge caught 15 of 15 doctored records.
The runs overlapped, on 12 of 32 cores, beside other tests, at loads of 61 to 176. So the times are no measurements. A process beside them never overslept, or waited for a sync, for over 0.2 s.

- Run 47 repeats the case that showed [the late commit](bugs/woken_leader_reports_an_old_commit.md), but a seed does not fix the timing. Its pause came 0.3 s after a commit's event, and so missed the gap. The evidence for that fix is its test, and the review that stopped a leader in that gap.
- In run 47 the skewed batches were at most 6 steps ahead, against 19 in run 40, so the old `skew` would have passed too. Each time all six workers aborted the right step, within 0.3 s of the report of the one before.
- The judge sorts commits by `time`. It does not see the order of their lines, which is still open.

**Not checked again:** the scenarios of runs 41 to 45, among them those that flagged the known bugs of P47, P48 and P56, and all that those runs left out.

### The last campaigns and scripts

Each was run once, beside the full CI, at loads of up to about 170.

| At c04570d1 | Runs | Faults | Violations | Worst abort | Not checked |
|---|--:|--:|--:|--:|---|
| The checker's campaign, native engine, seed 0 | 38 | 152 | 0 | 8.7 s | 11 digests |
| The same, jax engine | 39 | 148 | 0 | 8.7 s | 11 digests, one export, and two faults that found nothing to strike |

The scripts ran at 3fa73701, which differs only in the dating of `commit` events. Of the 138, 134 exited with 0 on JAX 0.10.2, and one more needs JAX 0.12.2.
`slow_link_deep_queue_false_abort` failed, which is a known issue, and [two cannot set up their fault](promises.md#the-scripts-that-did-not-exit-with-0). Of the 36 for answers and memory, 35 exited with 0 on JAX 0.12.2,
and the other is `overrun_is_never_noticed`. All 60 older reproductions exited with 0.

**That CI failed in one run of its campaign.** A `meshcut train` exited with 143 as it started, before any fault, and so its run never committed. It had stopped as a standby does only on a signal.
In the same half second one of the older reproductions, `agent_in_another_runs_dir.sh`, ended on that machine with `kill $(jobs -p)`. Bash then still lists that script's agent, which had ended long before.
Process IDs were wrapping about every 50 s, and the agent's was 48 s old. So we take it that the script signalled a stranger, though nothing recorded the sender. The test is unchanged. Do not run that script beside anything else.

## After failure domains, the audit and the new leader

The independent check ran unchanged, with seed 280108, on 19 scenarios with 81 faults. It has no drain, rack or PyTorch job yet.

| Commit | Held | Broken | Worst abort | Worst recovery |
|---|--:|---|--:|--:|
| fbdbaa51 | 44 | P62: `status` listed [a commit that the audit held](audit.md#what-went-wrong) among those of `--keep` | 8.4 s | 33 s |
| b64e8398, which mends that | 45 | none | 8.3 s | 32 s |

Of the reproductions, all 25 for wrong weights, tokens, code and copies exit with 0, as does the one for 144 machines. So do the older ones, which ran at several commits from
the last hour of changes, but for five. Two cannot set up their fault, as before. Two need Python 3.12 and were started under 3.11, and `agent_in_another_runs_dir.sh` was left out.
The six for Slurm's and etcd's newer releases and for moving etcd were not run, and nothing has been done about them. The verdicts in [promises.md](promises.md) have not been brought up to date.

## After fused attention, unchanged leaves and the compacted log

The same check ran unchanged at e6825450, with seed 280209, beside other tests. All 45 promises that it judges held, through 81 faults. The worst abort took 8.8 s, and the worst recovery 27 s.
It has no bucket. Separate reviews tried buckets and frozen leaves, and each lost a commit: through [a late request of an earlier run](buckets.md), which is mended, and through silent decay of a partner's
copy of an old file, which was [mended later](unchanged-leaves.md). The reproduction for 144 machines and the six for Slurm and etcd exit with 0.

## After the audit, resizing, forks and the launchers

It ran unchanged again at 52a2119f, with seed 280310, beside other tests. All 45 held, through 81 faults. The worst abort took 7.6 s, and the worst recovery 27 s.
It judges none of the new capabilities, though the default audit was on. Each of those had an independent review of its own, and none of those lost a commit.

## The check with the newer promises

An independent review added [28 promises](promises.md#promises-added-since) to the list, and eight scenarios that judge 19 of them, some only in part. The 19 older scenarios and all limits are unchanged.
Most new ones train a job that has only integers, so that NumPy is an exact reference on any mesh. They lose racks, drain machines and wipe their disks, fail a bucket in three ways, and flip a bit of a base beneath its file system.
They also shrink a run through a loss of power, kill a fork, edit an old batch, strike a loop around `meshcut.open` and a PyTorch job, and resume a run of 66007733. These are all the runs. Most of their time was beside a full CI.

| Commit | Seed | Scenarios | Faults | Worst abort | Worst recovery | Outcome |
|---|---|---|--:|--:|--:|---|
| 10749c69 | 280411 | the 19 older ones | 81 | 7.6 s | 33 s | All 45 promises held. The judge caught 15 of 15 doctored records. |
| 10749c69 | 280412 | six new ones | 19 | 5.1 s | 19 s | P62 was flagged, by a mistake of the judge's. The rest held. |
| 10749c69 | 280413 | `frozen` with decay added, and two stops in an outage | 5 | 0.04 s | 13 s | All held. |
| 65c71066 | 280414 | the first six new ones, and one older | 21 | 5.0 s | 19 s | All held. The new judge caught 3 of 3 doctored records. |
| 86f5a85f | 280515 | all 27 | 101 | 8.0 s | 27 s | All 64 promises held, and the judges caught all 18 doctored records. We started this run ourselves, after the last change to the source. |

The judge took the kept commits to have no gaps, but under `--keep-every` they do. For that scenario it now requires every multiple, and the last three commits. A second reader found that right.

**Not checked:** the newer promises on the jax engine; SSH, Kubernetes, wrong bits and partitions during a resize, which only the project's own tests and checker judge.

Reading the last changes to the runtime left two leads, and neither was tried:

- A stop measures a stall by the length of one disk call. So a single `fsync` that advances but takes over twice `--stall-limit` would end it, although "a save that is only slow is waited for".
- A period adds at most 2 s to the evidence against a slow machine, but a sound period takes away a fifth of its length. With steps of over 10 s, a machine that lags in every other one may never be named. That was [true, and is fixed](slow-machines.md#one-stall-was-enough-evidence-and-a-move-hid-the-next).
