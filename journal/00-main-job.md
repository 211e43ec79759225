# The main job, its number and its target

**Job.** A researcher hands over a single-device JAX training step, with layouts for a few arrays. Meshcut trains it
on a mesh of workers, from submission to N committed steps, or refuses it at compile time and says why. The reference
model is `examples/decoder.py`.

**Number.** Goodput: tokens in committed steps per hour, counted from submission, for a fixed model, mesh, step count,
commit interval and fault schedule. It has three parts: fault-free step time as a ratio to JAX on the same machines,
seconds lost per failure, and the fraction kept under faults. The four promises (`docs/promises.md`) are gates: a run
that breaks one scores nothing.

**Target.**

| | |
|---|---|
| Plans | the true step (18.2B parameters, 48 layers) on 512 devices of 32 GB, sending no more than an expert's plan (94.7 GB a device; JAX plans 12,541 GB from the same annotations) |
| Runs | the 48-layer scaled-down model on 512 worker processes over 64 machines, under memory caps |
| Speed | at least 1.7 times JAX's best hand-tuned step on one machine, and 2 times on several |
| Failures | one every few minutes, with at least 90% of goodput kept |

Each other file here is one decision: the problem, the options with their numbers, and what we got wrong. Unless a
file says otherwise, times come from one shared 32-core machine, and only ratios mean anything.
