# Lending cores

**The problem.** Decoder "small" on 4x4 ran at one of two speeds, 1.6 times apart, on Intel and AMD alike, and usually at the
slower. One worker's share takes 0.43 s alone on the Xeon, and the step took 1.05 s.

## What it was, after three wrong guesses

We had blamed the scheduler (pinning gained nothing), then memory bandwidth, and had ruled out hardware threads because the
kernel reports one thread a core and a product ran nearly as fast on 16 CPUs as on one. A trace of single steps, by worker,
showed what averages had hidden. Milliseconds of arithmetic for the 16 workers, on an otherwise idle AMD machine:

    a step of 0.89 s:   712 729 737 729  750 736  714 728 718  716  725 733 730  726  735  741
    a step of 1.52 s:  1158 794 1078 933 1418 983 1416 813 912 1399 1398 980 966 1001 1322 1166

The same work takes between one and exactly two times as long. The machines are virtual, and their CPUs are hardware threads
that the host moves about; now and then two share one core's multipliers. On the Xeon a loop of no-ops confirmed it: 16
billion a second on most CPUs, 8 to 10 on a few. A step has 118 collectives, so one such pair holds up all 16 workers.
Real machines do the same with efficiency cores, interrupts and neighbours.

## Options

| | verdict |
|---|---|
| Sleep instead of spinning, so that the host places the CPU anew | no change: 1.03 to 1.57 s, against 0.89 to 1.52 |
| Rotate workers over the cores | not built: it would have to happen every millisecond, and lose the cache each time |
| Let waiting workers do part of a straggler's product | not built: they would map its memory, which breaks the bound on theirs |
| Fewer multiplies, by Strassen's method | not built: 12% at best, and rows would share their rounding errors and NaNs |
| **Let the straggler run a second thread on a waiting worker's core** | kept |

The last needs no shared arrays, only a table of who is computing where. A product is already a list of blocks whose order
changes no bit, so the worker takes them from the front and its spare thread from the back. The spare thread yields between
blocks, so the owner gets its core back within about 0.1 ms and never while a block is half done.

We had planned to use `SCHED_IDLE` and let the kernel do it all. But a thread of that class that is preempted within a block
may not run for a long time, and an unprivileged process cannot promote it again.

## Results

Runs differ too much to compare, so the variants took turns from step to step within a run. AMD, three runs, mean seconds
of five steps each. The digests are those of the code before.

| 16 workers | on 16 CPUs | on 32 CPUs |
|---|---|---|
| No lending | 1.45, 1.49, 1.43 | 1.45, 1.43, 1.43 |
| One spare thread | 1.13, 1.23, 1.23 | 0.89, 0.87, 0.86 |
| and prefetching in the transport (below) | **1.13, 1.21, 1.19** | |
| Three spare threads (915d099, removed) | 1.12, 1.20, 1.13 | 0.88, 0.87, 0.85 |
| Workers pinned for good | 1.15, 1.19, 1.12 | |

So it gains **1.2 times on the same cores, and 1.65 times where the machine has cores to spare**. The third run's machine was
speeding up as it went, which favours the lower rows. On the Xeon, beside other work, the gain was 1.14. When all cores were
equal, it changed nothing (0.53 and 0.54 s). Two jobs that share 16 CPUs, and cannot see each other's tables, were no slower
with it in two alternating pairs, at 8 workers each and at 16.

**The first version gained half as much** (1.02 to 0.91 s, where pinned workers reached 0.84). A lender's core does not look
idle, so the kernel woke the lender on some other worker's core. Now a worker stays on its core for as long as it offers it,
and is free to move otherwise, so it can still leave a core that another program wants.

It costs 1.4 MB a worker, a thread, and about 250 lines. It is off where workers outnumber cores. The straggler is still the
critical path: it gets help only once its peers have finished, and none with elementwise work or its own collectives.

## Prefetching short runs

A worker spent 63 ms a step copying for collectives, not counting waits. Most messages are strided, in runs of 0.5 to 1 kB,
which the processor does not foresee. Prefetching 4 kB ahead made that 53 ms on the Xeon, and 82 became 76 ms on AMD
(744461f). That is about 1% of a step.

## The prediction got worse

After this, calibrated predictions on AMD were 15, 17 and 28% too slow, where they had been within 3%. We blamed the probe for
products, which had been timing the copies of its operands too. It now squares one matrix, and finds 150 to 160 GFLOP/s on the Xeon
where it found 130 to 140; the step's own products run at about 150. **That was not the cause**: on AMD the errors are still 16, 18
and 29%. The probe has no collectives between its products, so it may profit less from lending than a step does. We have not tested that.
