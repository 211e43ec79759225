# The predicted step against 8 machines

Each machine has 8 cores and 8 workers, and the network caps its link. `benchmarks/predictions.py` calibrates, trains each plan for
the measured target, checks that the plans of one job agree, and takes the median of five steps. The aim is an error within
20%, and a rank correlation of 0.9. The machines are virtual and share their hosts: one plan's steps differ by up to 20%.

## The first run missed

At 100 MB/s, 2 of 11 plans were within 20%. Every prediction was too short, by 8 to 60%, and the correlation was 0.897. We had
expected to blame noisy neighbours and the cores that traffic takes. The traces showed other causes.

**The solver counted on sharing that the transport did not do.** Its cost model says that a machine fetches once what all its
workers want. The transport did so only for workers that held different parts before. Eight replicas each gathered their own copy.
With the default links the solver happened to avoid such gathers. With the measured ones it chose them for the main job, counted
189 MB out of a machine, and sent 499: 5.6 s a step, where the plan for the default links took 2.3.

| option | verdict |
|---|---|
| Make the model count the copies | True, but it gives up a saving of 8 times for any weight that no rule splits inside a machine. Not built. |
| Make the transport share | Kept. Idle sub-axes inside a machine join those along which pieces are cut, so it needed no new kind of round. |

The same comparison found that replicas took turns at sending even when that brought a piece from another machine which the
receiver's own machine held. `unet` with microbatches sent 19 MB for a counted 4. Of 2,931 random reshards on 4 machines of 4,
the solver's count is now that of the busiest machine in 89%, and up to 3 times too low in the rest. So the timeline takes the
exact count. The price is that a route of several gathers passes through shared memory more often: 2.4 blocks at worst, not 2.

**Every worker sent to its peers in ascending order.** So all machines wrote to the first machine at once, and to the last one
last, whose link had been idle. `moe`'s all-to-alls of 3 to 14 MB a machine took about twice their bytes' time. Each worker now begins
with the next rank up, as MPI's pairwise exchange does.

**The probe hid the end of each collective.** It ran eight independent gathers on a machine, one for each worker, back to back.
An early worker's next gather filled the link while a late one finished, and it found 104 MB/s on a link of 100. In a real step
the workers meet after a gather, and now they do in the probe.

**A pipeline's hops and a convolution's halos cost nothing**, because the solver's formula knows no windows. The exact count includes them.
