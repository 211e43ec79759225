# One slow machine

**The problem.** In 266 traced steps of "deep" on 64 machines, the median step was 1.39 s while no machine lost a core to its host, and
2.50 s while one lost more than two. Two machines made 96 of the 110 worst steps. Nothing reported them, and a spare stood idle.

## What shows a slow machine

All machines' steps take equally long, so the step says nothing.

| Signal | Why not, or why |
|---|---|
| `busy_s`, a worker's time outside all waits | We had this. The culprit's was only 1.2 to 1.3 times the median, like others'. Its workers lose their cores in turn, so each mostly *waits* for a neighbour in shared memory. |
| Stolen time alone | It had a correlation of 0.89 with the step, but is blind to a noisy neighbour inside the machine, to throttling and to a slow processor. |
| Who is waited for longest | Waiting is transitive, so the blame spreads over the mesh. |
| **The step without its waits for other machines** | Kept, beside stolen time. It counts waits inside the machine against that machine, whatever their cause. |

A machine reports that figure for its quickest and for its slowest worker. The first misses one slow worker among several that never meet.
The second is high everywhere when the neighbours of a worker wait while it waits for a remote one. The link, the disk and the batches
are reported in the same way, as seconds a step, so the leader has one rule for all six.

**On the jax engine** nothing measured a worker's waits, so a machine that only computed slowly was never named. But a CPU's module already reports on entering
and leaving each collective, and the call that takes those reports now reads the clock. That gives the first row's figure and not the last's, since Gloo does not say
whom it waits for. It errs towards naming nobody. Three equal machines ran for 40 s beside other load with no `slow` event. When three busy loops then shared one's core,
it computed for 50 ms a step against 32, and its rank moved after 17 s. A GPU overlaps collectives with arithmetic, so no report marks a wait, and this cannot be done there.

## When to move

[The price of a move](moves.md) is now measured.

A move costs a save and a restore, so we wait until the machine has cost about that much, as in ski rental. Evidence is added up as in a
CUSUM test, so that one pause or one bad step is forgotten. The gain is judged against the slowest machine that would *stay*: in the
traces, leaving out three slow machines took 2.60 s to only 1.94, because others were close behind.

Workers run two steps ahead of the leader, and a granted step has to be run. At a quarter of the speed that would be the largest part of
the loss. So while a machine lags and a spare is free, long steps are granted one at a time.

**A move is not an abort.** It comes after a commit of the last finished step, so workers record nothing. Otherwise "a slow machine only
delays the step" would no longer be true of the events.

**Against swapping back and forth**, both the machine and its ranks rest for ten minutes. The rest for the ranks is for work that is slow
wherever it runs, such as a busy expert's. Without it those ranks would go through every spare in turn.

## Links that are not as described

The same figures show when *all* the links differ from the plan's. The bytes of a step over its duration are a lower bound on their rate,
and the median machine's wait is what they cost. A run reports a factor of three, once, with the `calibrate` command for its machines.
It does not replan, because a plan that followed a measurement would give other bits for the same inputs.

## One stall was enough evidence, and a move hid the next

CI failed once at 147b22a5, after passing twice. A disk had been frozen for 11 s and thawed, and then another machine's batch was stuck. Four seconds into that, a `slow` event named
a machine that computed for 42 ms a step against 18, and no event named the stuck one within the promised 10 s. The record was gone, so the causes are inferred. The simulator shows each by itself.

- **A stall that was over supplied all the lost time** that a move needs, and two noisy periods supplied the rest. Now no period counts for more than 2 s.
  A machine that lags evenly is moved as soon as before, since it needs three periods anyway.
  We first capped only what counts against a machine. An independent review saw that one sound step of over 10 s then cleared it, so the cap now applies both ways.
- **A new generation restarted the clock of a stuck batch,** although the loader was still in the same call. So any move or recovery could put the report off by up to 6 s.
  The time now stays with the loader's process until it answers. Keeping it with the generation would have blamed a new loader for its predecessor's batch.

The checker's test is unchanged.
