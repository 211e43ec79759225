# Pipelines with small bubbles

**The problem.** Decoder "deep" with a batch of 64 took 2.20 s on 8 machines of 8 cores, capped at 100 MB/s, at 66007733. That was 1.19 times as long as at 43807c4,
and 3.5 times the 0.62 s that its 62.5 MB out of each machine need. Its 8 stages and 8 microbatches left each stage idle for 47% of the pipeline.

## What had made it slower

The plan had. Planning at both commits with no cap gives the very figures that the timed runs reported: 1.27 s and 92.2 MB, then 1.37 s and 84.8 MB. Their traffic between
machines is equal. But at 66007733 all 8 workers of a machine sum a weight's gradient, 803 kB each, in every layer of every microbatch. At 43807c4 groups of 2 and 4 exchanged 360 kB.
[Collectives among all 8 inside the layers](stages.md#the-second-version-an-open-chain) were already known to cost more than predicted, which would explain the rest. That part is an inference:
we did not run each plan on the other's runtime.

Both plans are local optima. The solver's seeds let the state's annotations spread into the pipeline, so each began by gathering every weight for every microbatch, and local
search removed most of that, but not the same part each time. The seeds now gather weights once, and the plans below have no collective in their layers.

Under the job's own cap of 64 MiB there was a second cause. A worker's copy of its stage's weights and their gradients take 46 MB, and the plan of 43807c4 only just fitted.
At 66007733 two builds missed the cap, and the third had 625 collectives for 344, and a prediction of 1.70 s for 1.48.
