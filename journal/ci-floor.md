# What CI's time is made of

## The problem

`.ci/run` took 26 minutes on 32 cores at 0.2.0, and the target is 15. A review of the recorded times named four causes: single tests of up to 19 minutes,
idle priority, 40 processes that each collect every test, and whole folders in the timed queue. [The earlier entry](ci-time.md) has the two queues.

## What we measured

We recorded each test's processor time, its children's included, on 0.2.0. The machine was busy and we ended both runs early, so these are the longest tests and no totals.

| Queue | Tests | Core-minutes | Minutes, added up |
|---|--:|--:|--:|
| Timed, without the checker's campaign | 566 of about 2,000 | 218 | 225 |
| Idle | 320 of about 5,500 | 81 | 282 |

**Our wrong guess was that timed tests mostly wait.** Each uses a whole core on average, and 92% of that is in the commands that it starts.
A three-step run costs about 6 core-seconds: 2.6 in the command, 1.5 in the fork server's imports, 1 in the agent and the coordinator, and 0.6 in four workers.
So the floor is the processor time. Fifteen minutes on 32 cores allow 480 core-minutes, installations included, and no order of the tests changes their sum.

## The options

| Option | Gain | Kept |
|---|---|---|
| A test for each rewrite, and four shares of the cut links' seeds | No processor time, but other cores can help. Under load the longest rewrite took 221 s, where the whole test is listed at 1,127 s on another day | yes |
| Three shares of each mode's drawn programs | The longest share took 64 to 75 s under load, where the whole mode takes 186 core-seconds. But it checks other programs: see below | no |
| Print each phase's core-minutes | It shows the floor after every run | yes |
| Give each queue its own files | Collecting takes 19.2 core-seconds for all files, 17.8 for the idle queue's and 15.1 for the timed queue's. That saves 1.3 core-minutes after the listing's own cost, and the listing delays both queues by 19 s. Both queues import PyTorch and JAX, which is most of it | no |
| Mark the timed folders' tests one by one | Of their 855 recorded functions, the 392 that might move take under a second each, of 7,022 s in all. A wrong mark would starve a test that has a timeout | no |
| Pause the collector during imports | It takes a fifth of importing Transformers, but the command, the fork server and a job's import already pause it | done before |
| Huge pages in malloc | 11.5 core-seconds against 12.4 for those imports, in one run each, which is within the noise | no |

Hypothesis's next draw depends on the earlier verdicts, so its seed cannot be shared. Our first try counted a passed-over case as valid, and two shares could land on one case.
The second gave each share every third draw. A reader measured 13 or 14 distinct cases in place of 15, only four of them the same as before, so we undid it. [The patch](ci-floor-shares.patch) has that try.

## What is left

The dearest groups are the planning of models that once ran away (16 core-minutes), the fuzzed jobs (14), the examples (10), the sanitizers (9), the architectures against eager PyTorch (9) and the generators (9).
Each guards a bug that was found, or is a fault test. So reaching 15 minutes takes a cheaper start of a command, which users would gain from too, or moving fuzzers' fixed seeds out of CI.

A whole run of this release took 32 minutes, with other work beside it, and used about 770 core-minutes: 425 in the timed queue and 269 in the idle one. So it needs at least 24 minutes on 32 cores, and **the target is missed.**
