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
