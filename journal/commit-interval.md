# How often to commit

**The problem.** On 512 workers each fault replayed two to five steps, so a killed worker cost 7.4 s although the run was stepping again
within one. The interval came from Young's formula, √(2 × cost × time between failures), and both of its inputs were poor.

**The cost was too high.** With local disks we counted all the time from a save to its last copy. Nearly all of that is waiting, behind
the step's own traffic and for round trips, while training goes on. We now count the processor time of the copies, and their bytes at the
described rate of the link. Comparing steps with and without a save would be more direct, but the difference is a tenth of the noise.

**The time between failures is unknown when a run starts.**

| Option | Saves of 0.03 s, young run | Saves of 0.5 s, young run | Saves of 0.5 s, after a day without faults |
|---|--:|--:|--:|
| A prior of 600 s, as before | every 6 s | 2% of the time | 0.2% |
| A prior of 30 s | every 1.5 s | 8% | 0.2% |
| Always spend 2% | every 1.5 s | 2% | 2% |
| **Spend 2%, within what the formula gives with and without the prior** | every 1.5 s | 2% | 0.2% |

These figures are from the formulas. The last row is kept, since it has the best entry of each column.

**Saves still copy the state.** The step is given its state's buffers to overwrite, so a save that copied nothing would have to hold up
the next step until the disk had it. At 430 MB the copy takes under 0.1 s and the write takes seconds. Not built.

## A large save's cost is measured

With 430 MB a worker, the bytes at the described rate of the link came to 30 s, and so to 190 s between saves. On 16 machines such a save really took 13 to 22 s from the steps, which is far above their noise.
So the leader now compares the steps beside the last three saves with the others, and adds the standard error. The machines' figure stays as the upper bound, and a tenth of it as the lower. For a small save the error exceeds the bound, and nothing changes.

The same run granted its first two saves one step apart, since it took each to cost 5 ms. The second was committed after 135 s, and put off the third. A large run's first save is now made alone.

## Saves that are left out

With `--commit-every 100`, steps of 0.03 s and saves of 10 s, the steps waited for 7 s in every 10, and the commits came no sooner for it. Now a save is left out if an earlier one is expected to last over a second beyond its step.

| Question | Chosen | Instead of |
|---|---|---|
| For which runs? | Those whose workers hold 32 MiB or more | All. A small save is slow only in a stall, and its user can count on every multiple |
| By what? | When the open saves should end, by the last one's time | Whether one is open. Steps are granted two ahead, so long steps would lose every second save |
| What takes its place? | The next multiple | The first step that is free, which would make commits hard to name |
| What is never left out? | The multiples of `--keep-every`, the last step, and all under `--keep 0` | |
