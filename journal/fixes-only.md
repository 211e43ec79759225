# What 0.4.0 took from the work that CI had refused

## The problem

CI refused the work that followed 0.3.0, for failures that were [the tests' own](ci-order.md#ids-that-come-round). That work touched 685 files, and mixed fixes, speed-ups and a shorter manual with a few new capabilities. 0.4.0 adds no features.

## The options

| Option | Why or why not |
|---|---|
| Start again from 0.3.0 | It would lose fixes for about 15 finds, and all the speed-ups |
| Pick its commits | Only the final tree had been kept |
| **Take the tree, and take the capabilities out** | Chosen. It had passed all but three of about 9,900 tests |

Taken out, and kept as patches: [`lengths=` and sparse tables](additions.md), [what a larger cap would buy](planning-waits/larger-cap.patch), and [the kernel without the sweep](attention-without-the-sweep.patch).
`meshcut.torch.generate` stayed, since the fix for `generate`'s padding needs it. The changelog of 0.3.0 is again what was released.

**Our wrong guess was that the rest was free.** Independent tests found two bugs that only this work had: [a table's state in float8](bugs/float8_state_of_a_table_ends_planning.md), and a one-step LSTM's projection. It had also deleted the joining of a trainer's parts, which is [right and slow](trainers-loop.md).
Its manual dropped most rows about failures that recover by themselves, and nobody has yet compared it with the list of promises.

## What all of it cost in time

These are whole commands on 32 idle cores, with 0.3.0 and 81e66b51 in turns and a warm cache. Each had one run to warm up and three that count.

| Seconds | 0.3.0 | After the fixes to saves and logs |
|---|--:|--:|
| `make demo`'s training, 300 steps on 8 workers | 6.4, 6.0, 6.3 | 6.6, 6.5, 5.3 |
| The decoder with 100 MB more state a worker: 40 steps and 8 commits on 8 workers | 65.9, 63.4, 57.8 | 61.8, 62.8, 58.7 |

Neither differs beyond its noise, and every step of the second was right. PyTorch jobs were not timed in this way.
