# CI in twenty minutes

## The problem

At 66007733 `.ci/run` took 45 minutes on 32 cores. It ran seven pytest phases in turn, over three environments and eight
releases of JAX, and built the C++ four times. Tests that start workers ran eight at a time. The checker's campaign was
one test, which could start last. The first failure ended the run.

We recorded every test's time at 4196841c, on a shared machine:

| Tests | Count | Minutes, added up | Core-minutes |
|---|---|---|---|
| Without workers | 3,763 | 123 | 102 |
| With workers, but for the checker's campaigns | 516 | 97 | 82 |
| The checker's scenarios (from the whole run below) | 38 | 40 | not measured |

So the tests with workers use less than one core each. They mostly wait, for leases, for Slurm and for faults to be noticed.
Run eight at a time, they alone take 17 minutes and leave three quarters of the machine idle. The others could fill that.

## What we chose

There are two queues that run at the same time, and each starts its longest tests first. Tests that depend on real time run
16 at a time at normal priority. All others run 24 at a time at idle priority. The newest JAX's cross-section and the
accelerators' tests run beside them, with two and four workers in their two queues.

We compared three ways to share five cores between two fault tests and four workers of compiler tests. Each ran once, on a busy
machine, so only the large difference means anything.

| Compiler tests | Time of the fault tests | Compiler tests finished meanwhile |
|---|---|---|
| None | 20.4 s | |
| At the same priority | 33.9 s | 18 |
| At idle priority | 20.5 s | 4 |
| On one core, with four reserved for the fault tests | 20.7 s | 0 |

Idle priority and reserved cores both protect the fault tests. We took idle priority because it wastes nothing while they
wait, needs no guess at the split, and leaves the tests the cores that they saw before, on which the checker's draw depends.
We did not try `nice`, because crowded workers lower their own priority that way.

## Each change's own gain

| Change | Gain |
|---|---|
| 16 tests with workers at a time, and not 8 | Computed from the table: 17 minutes become 8.6 |
| Both queues at once | Computed: the 4.3 minutes of the other queue, at 24 workers, are hidden |
| Longest first | Not measured alone. The longest tests take 140 to 260 s, which is what starting one last could add |
| Each scenario is a test | No core-time. The campaign's 14 lanes no longer come on top of the other tests, and a failure names its scenario |
| Only a cross-section on the newest JAX | Its ordinary tests take 45 s on four workers. Most of a second whole suite and six cross-sections move to `make test-releases`, so CI no longer finds what only those would |
| The C++ is built once for each Python | Two builds fewer, each of 40 s and 131 core-seconds |
| The environments are built side by side | 50, 50 and 56 s overlap |
| Libraries' bytecode is compiled on all cores | 69 core-seconds take 11 s |
| Meshcut's bytecode is kept, even if the image sets `PYTHONDONTWRITEBYTECODE` | A five-step run takes 3.5 core-seconds and not 4.0 (medians of three) |

We looked for other waste and found little. The costliest tests are fuzzers, the planning of models that once ran away
(620 core-seconds) and the sanitizers (400), whose work is what they assert. They are unchanged.

## Options that lost

- **One queue for both kinds of test.** xdist's controller does not know the tests' marks, so it would need a scheduler of our own
  to limit the timed tests, and workers that change their priority. With two queues the kernel does that.
- **A run without faults for each scenario.** That would make the scenarios independent, but repeats the reference run 38 times,
  and no test could assert that every kind of fault struck. So the scenarios share a folder, and the old test judges them all.
- **Side by side on a small machine.** Tests at idle priority would starve into their timeouts. Below 16 cores or 60 GiB the phases
  run in turn. On two cores, from a fresh clone, `make test` on a few tests took 8.6 minutes, of which 5 were installation.

## The first whole run, and what failed

It ran at 31215d0e from a fresh clone, while other work took 14 to 18 of the 32 cores. It does not show the time of a quiet run.

- `make demo` took 50 s, and the environments were ready after 2 minutes. The queue of 1,214 timed tests took 16 minutes, with times that
  add up to 246 minutes. The idle queue got 2 to 5 cores meanwhile, and took 22 minutes. The whole run took 26 minutes, and failed.
- **Three tests at idle priority starved into their timeouts.** Two of them, the sanitizers' stress test and the planning of runaway
  models, have time limits of their own, and are now in the timed queue. The third is a fuzzer that needs 133 core-seconds. So the
  idle queue needs a machine that nobody else keeps busy.
- **The main suite started 143 s late.** make 4.3 overlooks a job that ends while another recipe calls `$(shell)`, and then waits for
  the next job to end. That is our reading of the timestamps. The Makefile now makes those calls as it is read.
- **A scenario found a race in Meshcut.** An agent looked for its run's label, the coordinator beside it added the label, and the
  agent then took it for another run's and dropped an event. It is fixed, and has a test.
- **The campaign's last test took 816 s,** because it makes its six reference runs in turn. If it ever ends last on a quiet machine,
  run those side by side.
- We had assumed that only tests with workers depend on real time. Those of etcd, the RPC layer and the transport's faults do too,
  so `tests/conftest.py` marks them.

## The first quiet run

At ae3b6bf4, from a fresh clone on 32 cores, `.ci/run` took **19 minutes 21 s**, against 45 at 66007733. Other work held up to four of the cores for its first ten minutes.
We had estimated 13 to 16 minutes. The run used 495 core-minutes, so no schedule could take under 15.5, and each further 30 core-minutes of tests adds a minute.

| Phase | Seconds |
|---|--:|
| `make demo`, with its installation | 46 |
| the other installations, side by side | 52 |
| 1,243 timed tests | 737 |
| 3,691 tests at idle priority, beside them and then alone | 1,059 |
| the newest JAX; the accelerators | 452; 586 |

Two tests failed. One had a mock of an older shape. The other found a bug that depended on the order of imports: torch marks a method that all enumerations share,
and the search for a caller's assignments took that for one. `tests/durations.txt` comes from this run.

The next run, at b64e8398 with nothing else running, passed in **20 minutes 3 s** and used 534 core-minutes. So the target is missed by seconds, and has no room for more tests.
The last 4.5 minutes belong to the idle queue alone. Its dearest tests are the fuzzers of `tests/fuzz/test_programs.py`.

With fused attention and buckets, at cf46b89d, it took 20 minutes 45 s and 559 core-minutes. One test failed, which timed the skipping of masked blocks: with a bias, it took 0.61 of the unmasked time, against a limit of 0.6.
Reading the bias made that 0.45 even on a quiet machine. The test now has wider heads and alternates its two cases, with the same limit.

A run at 8483303f failed on another machine, after passing here. A test counted a plan's processes, and an idle compiler was among them whenever three plans took under five seconds.
So the test failed when the machine was *quick*.

With the audit, resizing, `open`, `replay`, the launchers and the new pipelines, at 594dddb1, it passed in **25 minutes 34 s** and used 636 core-minutes, with the promise check beside it for seven.
At 6b2a8229, nearly alone, it passed in 23 minutes 6 s. The target is missed. An earlier run, on a very busy machine, lost one of the checker's commands to a SIGKILL that no fault explained. Its record was deleted before anyone read it.
The checker did signal process ids from old events, which that machine reused within seconds, so it now makes sure of each first. That this was the cause is a guess. A failed test of the campaign now copies its records to `build/failed-records`.

## Failures by chance, and threads that spin

Two runs in a row then failed on one test each, which had passed before. So we read the tests that start processes for races, and provoked them on three cores.
The 222 newest ran four at a time, and passed. Then 500 of the runtime's and the RPC layer's ran six at a time, while the tests' own process was held up at random, for up to 1 s after
reading events and 3 s after a command's end. One of those failed, the first in this table. The others were found by reading, and have not been seen to fail.

| What could fail | Why | Now |
|---|---|---|
| The trace names the straggler | The test let its victim run while it read the events | The victim is paused meanwhile |
| Ten steps of PyTorch's architectures | One took 1,176 s of its limit of 1,800 | See below |
| MinIO's fixture, and seven other places | They asked the kernel for a port and closed it, so any process could get it before it was used | They take ports that the kernel never hands out |
| Seven tests with real timeouts | They ran at idle priority. One allowed a new process 16 s to start | They are marked `processes` |
| A machine leaves after a commit | It missed the only `waiting` event if the agent took 2 s to exit | It looks from the commit on |
| A refusal has at most 12 lines | After 10 s, planning prints its stages too | Those are not counted |
| A run shows its usage | A spare could join before there was a time for a step | It waits for both |
| A Slurm node crashes | The killing stopped at a process that had died with its parent | It goes on |
| Hypothesis's tests | Even with a fixed seed it draws constants from the modules imported so far | In CI it draws none of those, as the program fuzzer already did |
| Tests that load a job in their own process | The job's folder and module stayed for later tests | They go when the test ends |
| Any test that plans | A second run on one machine found the first one's stored plans | In CI each suite has a new cache |

The 1,176 s were waste. Eager PyTorch gave each tiny operation to 32 threads, which spun while they waited for each other on busy cores. On a developer's few cores that does not show,
and we had taken the long times for the price of idle priority. So "we looked for other waste and found little" above was wrong. Each figure here is from one run on a busy machine.

| Change | Gain |
|---|---|
| Eager PyTorch has one thread in the tests' own process | GPT-2's ten steps take 23 core-seconds. Beside that run, with 32 threads, they had used 303 when we gave up. The fine-tuning through a kill takes 78 s on three crowded cores, and took 542 s in CI |
| OpenBLAS has one thread, and OpenMP's threads in other processes sleep when they wait | Not measured alone. Commands keep OpenMP's threads, so that a loader still forks beside them as a user's does |
| Python's full collections are 20 times rarer | Five mixed tests spend 0.8 s and not 4.1 s collecting, of 51 core-seconds. A long-lived worker gains less |

These lost or were left out:

- `gc.freeze()` would hide JAX's primitives from the helper that lists them, and so weaken the tests that every primitive has a rule.
- One part for XLA's code generation (49 core-seconds against 51), and larger caches in malloc (58), gained nothing that we could tell from noise.
- The kernel shares the cores equally among sessions, whatever their priority. A session for each timed test would give it more, but at the cost of the checker's machines. We could not try that at full size.

With these changes, at 10749c69, `.ci/run` passed in 25 minutes 19 s on a crowded machine, and used 491 core-minutes. At ee450ae2 it passed in **19 minutes 17 s** and used 449,
although other work took six to eight cores for its first half. So the target of 20 minutes is met, where 66007733 took 45.
At 52d93467 it passed in 16 minutes 8 s, with other work beside it only at first, and used 384 core-minutes.
