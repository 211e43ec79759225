# bfloat16 on Intel's matrix unit

**The problem.** On a Xeon with AMX, our bfloat16 step was no faster than the float32 one: its `VDPBF16PS` is slower than two multiply-adds, so a worker's trial turned it down.
PyTorch uses AMX there, and its matmuls ran four times as fast as ours. But AMX does not sum in our order, and a run must give the same bits on every machine that may join it.

**What the instruction computes.** For each result, `TDPBF16PS` sums the 16 even terms in one chain of fused multiply-adds from zero, and the 16 odd terms in another. It adds the two, and adds that to the result.
Subnormals count as zero. Plain multiply-adds in that order gave the same bits in all of 5.1 million sums that cancel, underflow and overflow. So any processor can follow AMX, but AMX cannot follow one long chain.

| Option | |
|---|---|
| Keep the order, and leave AMX unused | The matmuls of the small decoder take a worker 1,190 ms a step, against 270 |
| One new order everywhere, with a new `KERNELS_VERSION` | Every run of 0.2.0 would need `--allow-change numerics`, and every processor without AMX would be slower for nothing |
| Make AMX an `isa` | A float32 run that began on a Xeon could no longer move to an AMD machine |
| **Pin the order in the run's numerics** | Chosen. A run takes the order that suits the machine that first compiles it, and every machine can follow both |

The price is that two fresh bfloat16 runs differ in last bits if only one began on a processor with AMX, as they already do between AVX2 and AVX-512. `MESHCUT_MAX_ISA` makes them alike.
A bfloat16 run of 0.2.0, resumed by this build on the Xeon with no flag, ended with the digest that 0.2.0 gave without a stop.

**float32 from three bfloat16 parts was not built.** It takes six products for one, and with its loads AMX reached 450 to 950 GFLOP/s on these cores, against 100 to 140 for float32. Other processors would pay sixfold to follow it.
