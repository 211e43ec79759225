# A loop of the user's own around a run

## The problem

An independent review tried a loop that samples, scores in Python and trains, with 34 MB of weights. A round took 0.04 s with `jit` on one
process's devices, which has no recovery. It took 0.18 s with `jit` on workers, since all the weights came back each time, and 1.5 s by `train` and
`export`. The target for `meshcut.open` was 1.3 times the first, with the four promises.

## Decisions

Only the chosen designs were built. The others lost on paper, so they have no figures.

**The leader grants a call once every machine has its arguments,** as it grants a step once all have its batch. Letting agents begin at once would save
1.4 ms. But a machine whose arguments are slow to arrive would then look like a deadlock to the others. A machine that holds the whole mesh does
grant its own calls. Arrays go straight between the caller and the agents, so the leader's work still does not grow with their size.

**The caller keeps the uncommitted batches.** Agents could, but a spare has none of them, and the caller is the one process whose death ends the loop anyway.
For that reason there are no standbys. One order is under way at a time, so a machine needs one file for it and no ring.

**A step is not committed until the caller has its results.** Otherwise, if an agent died between the commit and its
answer, the next generation would begin after that step, and nothing could make its metrics again. The caller acknowledges only steps that are being saved.

**A new function is a new program.** The run commits, ends the generation as for a move, and fresh workers load the step together with the functions.
The first call of the 34 MB model took 1.4 s, compilation included. Adding code to running workers would spare the commit and the restore. But the native
transport's channels are made when it connects, the memory bound assumes that code is loaded before there is any state, and a GPU's compilation would look like
a hang. A run with a large state and many shapes would want it all the same.

**A given batch ends the chain of hashes.** Nobody can make that batch again, so a resume cannot show that the run equals an uninterrupted one. The chain
begins anew after it, and says so, which is how `replay` knows to refuse. Listing the given steps would let the audit go on around them, but the list has no bound in a loop that alternates.

**An exception commits.** The state changes only in whole steps, so no exception in the user's code can have spoilt it. That exit does not wait for the audit, and waits for
lost machines only up to the stall limit, so that the traceback appears.

**A job's file runs in the caller,** because a function needs the classes of the state. If the caller has assigned to one of its modules, batch loaders would not see that, so the caller makes the batches.

## Speed

`benchmarks/open_rounds.py`, on four cores of a machine whose load was 70 to 85. Each figure is the median of five alternating turns, in milliseconds.

| | `open` | JAX, split | JAX, replicated | JAX, one device | ratio to the better of four devices |
|---|--:|--:|--:|--:|--:|
| 34 MB, three runs | 61.7, 62.7, 60.6 | 49.4, 55.8, 48.6 | 194, 193, 190 | 43.5, 45.8, 40.4 | 1.25, 1.12, 1.25 |
| 147 MB | 215 | 311 | 890 | 241 | 0.69 |
| The GRPO example, three runs | 29.5, 23.8, 24.9 | 20.1, 24.0, 17.5 | 14.2, 15.6, 10.8 | 14.5, 13.6, 12.8 | 2.08, 1.52, 2.31 |

Two earlier runs of the 34 MB model gave 1.23 and 0.85. So the target is met on the review's model, narrowly, and **missed on the example**. Against one device
that uses all four cores, the 34 MB model takes 1.4 to 1.5 times as long.

A timeline of the example's messages shows why. These are medians of 200 rounds, in milliseconds.

| | call | step |
|---|--:|--:|
| from the method's start to the agent | 1.1 | 1.3 |
| to the leader and back | | 1.5 |
| to the workers | 0.6 | 0.5 |
| on the workers | 5.8 | 7.7 |
| back to the method's end | 1.6 | 2.5 |

No hop stands out, and the workers' part alone is JAX's whole round. No message waits for a tick, which the simulator checks on 1, 3 and 24 machines.

One guess was wrong. Workers give their free memory back whenever the function changes, and a round took 7 to 17 ms longer than its two halves alone. Keeping the
memory gained nothing: 55.6 against 57.9 ms for 34 MB, and 28.5 against 27.5 for the example. The difference is not explained; the processor's caches are the next suspect.

**On a quiet machine.** `benchmarks/open_rounds.py` later ran on four cores of a 32-core Zen 3, whose other cores ran two other benchmarks. These are the medians and ranges of five turns, and the rewards agreed.

| | `open`, ms | `jax.jit` on 4 devices, ms | Ratio | Target of 1.3 |
|---|---|---|--:|---|
| 34 MB of weights, 52a2119f | 103 (98 to 106) | 93 (89 to 101) | 1.11 | met |
| The same, 8a1fd980 on an overloaded host | 302 (278 to 375) | 238 (213 to 259) | 1.27 | met |
| The GRPO example, 52a2119f | 25.8 (24.8 to 28.0) | 11.2 (10.2 to 12.3) | 2.31 | **missed** |
| The same, 8a1fd980 on an overloaded host | 81 (74 to 93) | 36 (30 to 43) | 2.27 | **missed** |

With calls that begin before their check, the example took 22.0 ms against `jax.jit`'s 8.1 on an idle EPYC, which is no better. `run.weights()` has a third of its transport's speed, against an aim of half.
The workers wrote a group, and only then did the agent send it.
An order for leaves now counts as answered when its results begin to travel, and the caller asks again if they are lost. That took 0.57 GB/s to 0.88, beside the transport's 1.6, on a busy machine.

**Why the example's round stays at twice `jax.jit`'s.** This is processor time for a round of 28 ms, by the scheduler's counters and `py-spy`, on four cores of a busy Xeon. `jax.jit` took 14.5.

| | ms |
|---|--:|
| Each worker inside XLA, where it also spins for the others | 11.7 |
| Each worker's Python, with giving back its free memory | 1.8 |
| The caller's two threads | 5.4 |
| The agent | 4.3 |
| The coordinator | 2.9 |

The last three mostly run in turn, and none has a function above 1.1 ms. The target leaves 5 ms for all of them. A machine that holds the whole mesh could grant its own steps, for about 2.5 ms.
That would help no run on several machines, and would not reach the target, so it was not built. Only an agent and a caller in C++ would.

**Every millisecond of that round, on an idle EPYC.** `open` took 21.2, 20.6 and 21.5 ms on four cores, and `jax.jit` 9.4, 8.2 and 9.4, which is 2.3 to 2.5 times. [A patch](open-round-trials.patch) notes the time of each message, which slows a round by 0 to 1 ms.
These are medians of about 160 rounds, in the middle one of three runs. Three other runs were going on other cores meanwhile.

| ms | call | step |
|---|--:|--:|
| The caller's two threads, TLS, and the agent's file | 0.8 | 0.9 |
| Until the last worker's lease is sent. A step's comes from the leader | 0.6 | 1.9 |
| Until the last worker enters XLA: two threads wake, read the order and make its buffers | 2.0 | 2.5 |
| **XLA, from the last worker's start to the last one's end** | **4.4** | **5.1** |
| The workers write their results | 0.5 | 0.8 |
| Back to the method's end. A step's also waits for the leader's report | 1.3 | 2.3 |

So XLA alone takes `jax.jit`'s whole round, and the target of 12.2 ms leaves 2.7 for what now takes 13.6. No message is spare: a round has eight leases, and about three statuses. Python is 37% of all processor time, and no function of it stands out.

| Tried | ms a round, three runs | |
|---|---|---|
| Nothing | 24.5, 23.4, 25.6 | The four variants ran side by side, each on four cores. |
| `SCHED_BATCH` for workers. On a busy machine, a worker that woke took the agent's core before it had sent the other leases | 25.1, 21.9, 23.6 | It is within the spread, and might slow long steps. |
| Keeping free memory when the function changes | 24.5, 22.8, 26.1 | No gain, as before. |
| Eight cores for the four workers, beside only one other run | 20.8, 19.3, 20.0 | So a lack of cores explains little. |

None was kept. A lone machine that granted its own steps would save about 1.3 ms. **The target stays missed for this example.** The cost is about 13 ms a round, so by that figure the target holds from rounds of about 45 ms on.

## What the simulator found

`python -m tests.simulation --driven` plays the usual faults under a caller that checks every answer. Of 7,500 schedules, 2,500 of them with drains, frozen leaves, wrong bits and more disk faults, five failed.

- A caller asked for a save only to free its batches, and went on when an earlier save was committed. The later one had failed and was to be tried again, but the workers
  were past it, and the run waited for ever. No step is now granted before such a try.
- `commit()` with no new step waits until the copies are restored. If that failed once, only another save would repeat it. The generation now ends instead.
- Two were faults of the simulated caller, which asked the oracle from a thread whose disk was failing.
- In seed 677 an abort took 9.67 s, which keeps the promise and exceeds the simulator's stricter limit. Two cuts of one link overlapped, and mending the second made the simulator
  forget when the first began. With that corrected by hand it takes 7.89 s. The simulator has been left as it is.

Reading the code found a worse one, which the simulator could not, since it does not split messages. An order that was being sent again after a lost connection could be overtaken by
the next, and their pieces mixed. Each transfer now marks its first piece, and ends the one before.

## Retiring the second supervisor

`meshcut.jit` on workers and `check` had their own worker loop and hang detector, and [had lagged behind the real ones](bugs/pool_of_workers_hangs.md). Starting a whole run for them would add two processes, TLS and a
log. So the real coordinator and agent now share a thread of the caller, with no log and one generation. The code is no shorter, but there is one set of rules.

| Six workers, two alternating runs | before | after |
|---|--:|--:|
| first call | 1.35, 1.38 s | 1.45, 1.41 s |
| another bundle | 182, 155 ms | 199, 145 ms |
| another bundle, on kept workers | 23, 24 ms | 20, 27 ms |
| a call | 4.3, 5.0 ms | 5.9, 3.0 ms |

Their leases never end, since the workers die with that thread's process. It can be paused, by Ctrl-Z or by code that holds the interpreter's lock. A call that such a pause aborts
is made again from its start, where it used to go on.

## What an independent test found

Its caller ran on three agents while workers, agents, the coordinator and the caller itself were killed and paused, and every answer was compared with NumPy's. The faults below came from plain use instead.

| Fault | Cause | Remedy |
|---|---|---|
| A PyTorch loop that evaluated after some steps ended with another digest when it was resumed. | A call's key counted all calls since the step, and a resumed loop skips that evaluation. | Only calls with the same name and arguments are counted together. |
| A PyTorch function kept the old value of a temperature or a tensor. | It was cached as by `jax.jit`, but its reference is eager PyTorch. | What it can read is hashed at each call. The step's own snapshots would have seen every counter of a trainer, and recorded its method again in each round. |
| An observer that raised lost all uncommitted steps. | It ended the thread that supervises the run. | The caller's next method raises the exception. |
| An observer that read `steps_done` hung `close`. | Each waited for the other. | `steps_done` waits for no other thread. |
