# Goodput on one machine

Decoder "small" on 4x4, 16 workers on 16 CPUs of an otherwise idle AMD EPYC virtual machine, at 1c43b98. Later commits change only the
jax engine. JAX has the faster of two expert styles in the step row, and "one-line" elsewhere. Three alternating runs each, with the
answers checked. `benchmarks/results/goodput.json` has every value. [streams.md](streams.md) has the rows for several machines.

| | runs | JAX, median | target | |
|---|---|--:|--:|---|
| step, s | 0.94, 1.14, 1.20 | 2.70 | | `baseline` (99be6b1): 1.88, 1.85, 1.80 |
| speed-up over JAX | 2.86, 2.41, 2.11 | | 1.7 | met |
| share of the matmul limit | 75, 61, 58% | | 70% | **missed** |
| 11 other examples on a Xeon, geometric mean | median 7.22, worst 6.52 | | 1.5 | met; the least is 2.53, worst 2.20 |
| 99th percentile step over the median, with saves | 1.17, 1.10, 1.12 | | 1.25 | met, in runs of 60 steps |
| cost of a commit every 10 steps | 0.8, 0.7, 0.7% | | 2% | met; against other runs, 16, 3.5 and -4.7% |
| first step, cold, s | 6.0, 6.6, 7.1 | 18.2 | 0.75 of JAX's | met |
| first step, warm, s | 3.2, 3.2, 3.2 | 6.9 | 4 | met |
| crash to the next step's start, s | 0.12, 0.12, 0.23 | 3.4 | 1 | met |
| lost per failure, saves included, s | 2.0, 3.5, 4.4 | 8.9 | | |
| goodput kept, a kill every minute, a commit every 2 steps | 96.4, 93.0, 94.7% | 85.7% | 95% | **missed** |
| goodput under those faults, over JAX's | 2.32, 2.49, 3.01 | | | |
| short jobs an hour, over JAX's | 3.55, 3.49, 3.43 | | 3 | met |
| error of the predicted step, after calibration | 16, 18, 29% | | 25% | met, but [worse than before](lending-cores.md#the-prediction-got-worse) |

**The matmul limit** is one CPU's best rate times 16, which these CPUs do not give together. It also counts recomputation that our plan
avoids, which flatters us. What is left is the straggler's elementwise work and copying, with which [a lent core](lending-cores.md) cannot help.

**Goodput kept** rests on one or two failures a run, and the first came before a full minute. The loss is the replayed steps and about 60 ms a
save. [Direct writes](storage.md) and a shorter step did not lift it over 95%. Next we would step into the snapshot's buffer and back, so that
saving copies nothing, and commit every step.

**The other examples** ran on another kind of machine than the 4.85 below, so the two figures do not measure a gain. They compare with JAX
given the same annotations, not with an expert. Other work disturbed that machine for half a minute, during the first or second example.

## The first version

The job is `decoder` "small" on 4x4 unless stated: 16 workers on 16 cores, with the workload's own annotations and cap.
JAX has the expert's "one-line" constraint, which was its fastest style on this mesh when the peer was first measured;
we did not try the others again here. The machine is a 32-CPU AMD EPYC virtual machine with nothing else on it. Figures are
from commit b612769, as the median and the worst of three alternating runs. Every run's answers were checked.

| | median | worst | JAX, median | target | |
|---|--:|--:|--:|--:|---|
| step | 1.45 s | 1.45 s | 2.55 s | | `baseline` (99be6b1): 1.78 s |
| speed-up over JAX | 1.84 | 1.76 | | 1.7 | met |
| share of the matmul limit | 48% | 48% | | 70% | **missed** |
| 11 other examples, geometric mean speed-up | 4.85 | 4.76 | | 1.5 | met |
| the least of them, `recommender` | 2.11 | 1.97 | | 1 | met |
| 99th percentile step over the median, with saves | 1.39 | 1.45 | | 1.25 | **missed** |
| cost of a commit every 10 steps | 0.6% | 1.4% | | 2% | met |
| first step, cold, over JAX's | 0.32 | 0.35 | 20.5 s | 0.75 | met |
| first step, warm | 4.06 s | 4.43 s | 6.9 s | 4 s | **missed** |
| crash to the next step's start | 0.05 s | 0.49 s | 3.0 s | 1 s | met |
| lost per failure, saves included | 3.5 s | 5.5 s | 10.4 s | | |
| goodput kept, a kill every minute, a commit every 2 steps | 95.0% | 93.3% | 87.3% | 95% | **at the limit** |
| goodput under those faults, over JAX's | 1.76 | 1.66 | | | |
| short jobs an hour, over JAX's | 3.23 | 3.21 | 354 | 3 | met |
| error of the predicted step, after calibration | 2% | 3% | | 25% | met |

A later commit (4adb4fa), on another such machine and on every second CPU, took 1.59 s against JAX's 2.84 s: 1.82 times.

### How far to trust it

- **The runs are short.** A step's median is over 6 steps (3 for the other examples). A run with commits has 35 steps, so its
  99th percentile is nearly its worst step. A run with faults has 41 steps, in which Meshcut met one failure and JAX one or two.
- **Most rows shared the machine.** The step and prediction rows ran alone. For the rest, the examples ran on the other 16 CPUs
  at the same time. Alone, one run of 60 steps had a 99th percentile of 1.12, so that miss may be ours and not Meshcut's.
- **The other examples compare with JAX given the same annotations,** not with an expert. Much of that gain is the plan: JAX
  sends 16 times our bytes for `moe`. `neural_operator` is left out, because JAX's partitioned program fails a check in
  XLA's FFT. Meshcut runs it, and matches one device.
- **Recovery is timed from outside,** as the end of the next step less a median step. That is good to about 0.1 s.

### What we learnt

**Two runs of one command can differ by more than the effect being measured.** We first priced commits by comparing a run that
saves with one that does not. That gave 15%, and then -6%, 27% and 0%. Now the yardstick is the same run's steps that met
neither a save nor a failure, which gave 1.4%, -0.8% and 0.6%. The catch is that it cannot see a cost spread evenly over all
steps, so the benchmark still prints the other figure too.

**Seconds lost per failure are replayed steps, not recovery.** The mesh is stepping again within half a second. The rest of the
3.5 s is the work since the last commit, and a commit every second step. At 1.45 s a step there is little room under 5% of a minute.

The next paragraphs are as we wrote them then. The cause was hardware threads after all: see [lending-cores.md](lending-cores.md).

**A wrong guess about the matmul limit.** We thought that the 16 CPUs were 8 cores with two threads each. They are not: one CPU
multiplies at 93 GFLOP/s alone and at about 89 with 16 busy, and taking every second CPU changed nothing. One of Meshcut's runs
took 1.00 s a step, which is 70% of the limit, while the others took 1.45 to 1.59 s. So the arithmetic can reach the target,
and something that differs between runs usually stops it. **We have not found what.** Collectives are not enough to explain
it: one layer's take 19 ms on this machine (`benchmarks/collectives.py`), or about 0.15 s a step.

**A busy machine flatters us.** At load 40, `moe` was 17 times as fast as JAX and `unet` 25 times. On the quiet machine they are
7.1 and 9.6 times. No figure in the table is from the busy one.

**A wrong guess about the scheduler.** Waiting workers yield, so we thought that the kernel might be leaving two of them on one
core, which JAX's pinned workers avoid. Pinning each worker's working threads (422a299) changed nothing in four alternating runs:
1.57 s (1.52 to 1.61) against 1.58 s (1.56 to 1.61), with the same digest. It was removed. Those eight runs were alone on their
machine, with 16 CPUs: their worst step was within 1.10 of the median, and a warm start took 3.4 to 3.7 s. What we would try
next is a `--trace` of a slow and a fast run there, and the products' block sizes, which were tuned on Intel's caches.

**The final code on an idle Xeon** (9b2eab7, three alternating runs): 0.99 s a step against JAX's 1.89 s, so 1.95 times (worst
1.91), and 42% of the matmul limit. The two speeds show here too: one of the three runs took about 0.63 s. In four more runs (1.01,
1.01, 0.97 and 0.72 s) the least busy worker computed for 0.55 to 0.68 s and the busiest for 0.67 to 0.86, against 0.42 s for one
worker alone, and the busiest was a different rank each time. So all workers slow down together, which points at something that
they share, such as memory bandwidth or the host's cores, and away from the collectives. Only the step row was measured again on the final code.

## What the cures of the later attacks cost

"Deep" on 8 machines with local disks, 3d589e7 against c319113, in four alternating runs of 8 steps with the answers checked. Both made the same plan.

| Link | Before: median (best, worst) | After | Ratio |
|---|---|---|--:|
| 100 MB/s | 1.78 s (1.75, 1.80) | 1.77 s (1.72, 1.80) | 0.99 |
| 45 MB/s | 2.34 s (2.32, 2.38) | 2.31 s (2.24, 2.39) | 0.99 |

These runs hardly commit, so they do not show what it costs that the leader now asks every machine for its files before a commit. Nor do they cover the plans for
measured links, whose traffic inside machines has changed, or 64 machines.

## Measured again, with the audit

These are of e82d2448, on a Zen 3 of 32 cores whose halves ran different benchmarks at once. All answers were checked.
**The host was overloaded during the two runs with faults:** the cores got 15,100 s and waited for another 7,200, and the step took 2.8 s where it later took 1.5. There was no time to repeat them.

| Flags of `goodput.py` | | Meshcut | JAX |
|---|---|--:|--:|
| `--rows step --steps 8` | median and worst step of three runs, s | 1.50, 1.51 | 3.35, 3.62 |
| | share of the matmul limit | 47% | |
| `--rows start --repeats 1` | cold and warm start, s | 8.9, 5.7 | 24.4, 9.3 |
| `--rows faults --repeats 1 --long-steps 64` | crash to the next step's start, median of four, s | 0.94 | 4.59 |
| | lost for each failure, with saves, s | 5.1 | 10.5 |
| | goodput kept | 91.4% | 85.1% |
| | millions of tokens an hour | 3.94 | 3.35 |

The last ratio is 1.17, against 2.2 for the step. One pair cannot tell whether the host's load fell between the two runs, or hurts Meshcut more. Version 0.1.0 took 0.12 s from a crash to the next step, and we do not know how much of that difference is the host's.

`kept_goodput DIR --seconds 840` has the same seven faults as the full 900 s. It committed 239 steps of 2.84 s in 861 s, and broke no promise. **That keeps 78.8%, and misses 93%.**
Of the 182 s that were lost, the start took 32, standing still after faults 36, eight steps that were run again 23, and two repeats 6. The other 85 s are 125 saves, restarts on the same cores and the host's drift, which we could not separate.

Beside the step's row, on eight other cores, `waits.py` ran once for 66007733 and for this build. Cold starts took 28.1 and 29.4 s, first resumes 11.6 and 9.0 s, warm starts 9.7 and 8.1 s, and `meshcut check` 210 and 82 s.
