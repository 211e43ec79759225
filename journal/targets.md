# The targets of 0.1.0

We set these targets before the work on 0.1.0. [The figures](../docs/figures.md) have each measurement and its method, in the same order.

Three more were missed: that the decoder sends no more than JAX does with an expert's constraints, that no example is over 3% slower than in the release before,
and that the coordinator of 512 machines uses 0.3 cores and answers in 0.5 s. The slowest 1% of steps were to take 1.25 times the median, which repeating one step in 100 rules out.
The last campaigns of random models were to have 500, and had 426.

| Section | Row | Target |
|---|---|---|
| Estimates for GPUs | Ten dense models of 8B to 123B | 2 for 70B, and 2.5 with long sequences: met |
| | Four dropless mixtures of experts, of 30B to 235B | 3 for the 235B: **missed**, at 3.85 |
| The step on CPUs | float32 | 70% of the peak: **missed** |
| | float32 | the same: **missed** |
| | bfloat16 | twice as fast: met, at 2.05 (1.96) |
| | float32, sequences of 2,048 | twice as fast: met, at 2.12 (2.08) |
| | float32, sequences of 2,048 | the same: **missed**, at 1.87 |
| | float32, written in PyTorch (`benchmarks/torch_steps.py`) | 1.7 times as fast: **missed**, at 1.54 |
| | the same, in one run on only three cores | the same: met, at 1.94 |
| | 34 MB of weights | 1.3 times as long: met, at 1.11 |
| | The GRPO example, which is far smaller | the same: **missed**, at 2.31 |
| Beside JAX on CPUs | Step, s | 1.7 times as fast: met, at 2.2 (2.1) |
| | Start with an empty cache, s | 0.75 of JAX's: met |
| | Start with a warm cache, s | 4: **missed** |
| | From a worker's crash to the start of the next step, s | 1: met |
| | Throughput kept with a crash every minute | 95%: **missed** |
| Several machines | 8, with links of 100 MB/s and a batch of 64 | twice as fast: **missed**, at 1.99 |
| | 64, on their own links | 1.3 times as fast: met, at 1.72 |
| The largest run | The saved states of the two runs | identical: met |
| | From a fault until every worker has aborted | 10 s: met |
| | From there to the start of the next step | 3 s: **missed** |
| | From the last machine's start to the end of the first step | 30 s: **missed** |
| | A worker's memory | its bound of 241 MB: met |
| Failures | Throughput kept over 15 minutes, with a fault every two minutes | 93%: **missed** |
| | The same over 14 minutes with 16 workers, on an overloaded host | 93%: **missed** |
| | The same for the 18B model, with a failure every 12 hours (an estimate, from guessed times) | 98%: met |
| | Flipped bits in repeated steps that were caught, with the right worker named | all: met |
| | False alarms in 10,092 repeated steps | none: met |
| | Cost of repeating one step in 100 | 1.5%: met |
| | Time to shrink the mesh, beyond `--shrink-after`; to grow it | 10 s: met |
| | Throughput on seven machines of eight | 80%: met |
| Saving | Share of the time that commits to a bucket take, at the default interval | 1%: met |
| | Committing 4.3 GB to local disks, with two copies, in three runs | 800 MB/s: **missed** |
| | The longest step meanwhile, as a multiple of the median | 2.5: **missed** in two |
| Planning time | `examples/decoder.py --set size=full --mesh data=64,model=8` | 5: **missed** |
| | The same with `decoder_unrolled.py`, whose layers are a Python loop | 10: **missed** |
| | The same with `decoder.py` on 4,096 devices | 8: **missed** |
| | `benchmarks/pytorch/llama.py`, with 8B parameters | 30: **missed** |
| | The same with 70B | 60: met |
| | The twenty large jobs for H100s, until the estimate is printed | 15: **missed** by fifteen |
| | The same, until XLA has certified their memory | 180: met |
| Waits | The same with a warm cache | 3: **missed** |
| | Starting the deep decoder on 64 workers, with a warm cache | 6: **missed** |
| | `meshcut check` of the small decoder, on 4 cores of the Zen 5 | 40: **missed** |
| | Resuming the PyTorch example for the first time, on the same | 6: **missed** |
| Random models | A wrong answer | none: met |
| | Refused although it fits | none: **missed** |
| | Over 200 core-seconds to compile | none: **missed** |
