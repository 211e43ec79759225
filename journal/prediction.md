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
with the next rank up, as MPI's pairwise exchange does. We did not time this change by itself, so its gain is not shown.

**The probe hid the end of each collective.** It ran eight independent gathers on a machine, one for each worker, back to back.
An early worker's next gather filled the link while a late one finished, and it found 104 MB/s on a link of 100. In a real step
the workers meet after a gather.

**A pipeline's hops and a convolution's halos cost nothing**, because the solver's formula knows no windows. The exact count includes them.

## One rate cannot describe a link

With those changes (0838152), and a probe whose workers meet, 8 of 11 plans were within 20% and the correlation was 0.964. The main
job's calibrated plan fell from 5.6 to 2.3 s, `moe`'s from 2.4 to 1.8, and `unet`'s with microbatches from 0.79 to 0.45. `lstm` got
a plan that hardly uses the network and is slower: 1.24 s, where it had been 0.97.

That probe found only 62 MB/s, and the three misses were now 37 to 48% too long. All three move their weights in the background. The trace
showed a stream running at 92 MB/s, and each large collective that is waited for ending 0.03 to 0.1 s after its bytes, whatever its
size. So `calibrate` now runs both probes. The free-running one gives the rate, and the difference is `Link.tail_s`. The timeline adds
the tail to each collective in the foreground, up to half the time of its bytes. That half was read off the same traces.

## Plans and a rate that we had not seen

At 45 MB/s (f774463), `calibrate` found 41 MB/s and a tail of 0.18 s. Each plan ran once.

| plan | predicted, s | measured, s | error |
|---|--:|--:|--:|
| `decoder data=8,model=8 --as-written` | 4.06 | 4.63 | -12% |
| `decoder data=8,model=8 --stages 4` | 2.74 | 3.15 | -13% |
| `decoder data=8,model=8 --memory 64MiB --stages 8` | 2.67 | 3.10 | -14% |
| `state_space data=8,model=8` | 0.41 | 0.49 | -17% |
| `state_space data=8,model=8 --microbatches 2` | 0.41 | 0.47 | -12% |
| `long_context data=8,sequence=8` | 0.48 | 0.50 | -3% |
| `long_context data=1,sequence=64 --as-written` | 0.49 | 0.49 | -0% |
| `dropless_moe data=8,expert=8` | 0.35 | 0.48 | -28% |
| `dropless_moe data=64,expert=1 --as-written` | 0.36 | 0.58 | -38% |
| `neural_operator data=8,rows=8` | 0.64 | 0.36 | +79% |
| `neural_operator data=64,rows=1 --microbatches 2` | 0.97 | 0.81 | +20% |

**The aim is missed: 8 of 11 are within 20%, and the correlation is 0.67.** Seven of the plans take between 0.36 and 0.58 s, and the
model does not order those. We have not traced the three misses. `dropless_moe`'s steps ranged from 0.23 to 0.76 s, and its
routing is skewed, while the timeline takes one device for all. The first set was not run again with the tail, and the pipelines
here are from before their ring was opened.

Known and not modelled: on the first set the median worker's arithmetic took about 0.7 of its prediction, and the slowest worker's up
to 1.4 times the median's. The two errors mostly cancel, by luck.

## The examples on one machine

`benchmarks/builds.py` alternated 4bf405f and this version three times on 8 workers (`results/builds.json`). Ten examples had ratios
from 0.76 to 1.02. `neural_operator`, `state_space` and `unet` had 1.03, 1.04 and 1.05, but runs of one build differed by up to 48%, so
three runs cannot show 3%. On other machines they had 1.07; 1.06, 0.85 and 1.03; and 0.77, 1.12 and 0.93.

Their plans send no more bytes or collectives than before. To compare the arithmetic we ran both builds at once on one core, with one
worker each, so that noise strikes both alike. That gave 1.028, 1.004 and 0.989, although `unet` has 18 more barriers. So no
example is shown to be 3% slower, and `neural_operator` is the one that may be.

## The default plan is no slower

`machines.py` alternated the main job's default plan, without stages, three times with 4bf405f's, unpaced. At 100 MB/s it took 0.915
of the time (2.22 to 2.33 s against 2.42 to 2.52), before the changes above. At 45 MB/s it took 0.834 (4.22 to 4.84 s against 5.54 to 5.68), after them.
