# Memory that XLA's figures do not show

**The problem.** An independent review wrote four jobs whose workers exceeded their bounds, and one whose workers
crashed while loading. Each used memory outside XLA's buffer assignment, in a way that no example did. We preferred
removing a copy to counting it, because a copy that is counted still costs the user their cap.

| job | cause | before | after |
|---|---|---|---|
| closes over a 300 MB table | about 7 copies while XLA loads it | over `process_bytes` | `peak_bytes` 302 MB; 414 MB resident, of 446 allowed |
| 100 million int4 elements a device | repacked through temporaries at every save | 170 MB over | no copies; `peak_bytes` 202 MB, where 152 was claimed |
| 100 metrics of 16,384 elements | Python lists of floats on rank 0 | 70 MB over | 148 MB resident, of 176 allowed |
| 1,000 different kernels | stack overflow in XLA's loader | every worker crashed | 2,000 kernels load |

## Closed-over arrays

They are now arguments of the executable. The worker maps the program file and copies each array into aligned memory
128 KiB at a time, dropping the file's pages as it goes, and XLA uses that memory in place. Functions share equal
arrays. The smallest stay in the code, up to 256 KiB in all, so that XLA still folds them and most programs keep their
bits. We hoist from the jaxpr and not from StableHLO, whose Python bindings do not give out the bytes of a bf16 constant.

## Sub-byte elements

Keeping them packed on the device would take half a byte an element, where we now take one. But PJRT packs a host array
through a temporary of the unpacked size, and offers no other way to fill a packed buffer. So arguments and results hold
one element in each byte, as NumPy, messages and checkpoints do. Temporaries inside the step stay packed, and so does
everything in a module for an accelerator.

## Metrics

An array travels as raw bytes, and the coordinator makes the numbers. One copy remains, the encoded message, and it is
counted. A worker starts no step while such a message is unsent, so a slow agent cannot make them pile up.

## The loader's stack

XLA makes an object file for each kernel. LLVM's linker recurses, 1.8 kB a level, for each file that calls a library
function such as `sinf`, and jaxlib 0.10.2 runs it on a thread with a fixed stack of 2 MiB. jaxlib 0.12.2 loaded 6,000.

| option | result |
|---|---|
| `ulimit -s`, or loading from a thread of our own | no effect: the work is handed to XLA's pool |
| compile again with `xla_cpu_use_fusion_emitters=false` | 1,500 fused kernels became 32 files, and the review's job ran. Our own test then failed: 1,200 kernels of one operation each still made 1,200 files |
| **give that pool larger stacks** | chosen: one more rebound import, and the code is unchanged |

The wrong guess was that the option which cured the reported case had removed its cause.

## Arguments and results of plain functions

The workers of `meshcut.jit` and `meshcut check` got their blocks in messages, and held each as a frame, as bytes and in XLA's
buffer: 511 MB where the plan said 303. Adding three copies to `process_bytes` was true, but left the cap meaningless.

| Way into a worker | |
|---|---|
| map a shared file | mapped pages count as resident, beside XLA's copy of them |
| read into a NumPy array, and `put` it | one more copy of the largest leaf. Training's bound has room for that, as batches made ahead |
| read into a NumPy array that XLA uses in place | XLA does not own it, so it cannot update it when it is donated |
| **have XLA make the buffer, and read the file into it** | chosen: `Device.fill`. It costs one pass that writes zeros |

Only the last was built. The file is read and written by the functions that training's ring of batches uses. Growth of a loaded
worker's `VmHWM` over four calls on two workers, in MB:

| | `peak_bytes` | native | jax |
|---|--:|--:|--:|
| 40 MB in and out (float32, bool, int4, complex or keys) | 80.3 | 81.1 to 81.2 | 81.2 to 81.4 |
| 40 MB in, or 40 MB out | 40.3 | 41.0 to 41.1 | 41.2 to 41.3 |
| 500 leaves of 80 kB | 90.5 | 87.6 | 87.9 |
| 24 bytes in and out | 0.3 | 1.1 | 1.1 |

The last row explains the excess of the first two: a first call maps 0.8 to 1.3 MB more of the libraries' shared pages (`RssFile`), which
belong to the idle worker. Without them, every row is within `peak_bytes`.

With thousands of tiny leaves, a worker's highest memory comes while XLA loads the code. For 12,000 that go in and come out, it was 539 MB
of a bound of 562, and grew by 35.6 kB a leaf where the bound grew by 34.9. The estimate for loading had left out the arrays' descriptions,
and now has them. A pool's worker also checks the idle estimate before its first call, as a training worker does.

A worker used to load one bundle after another, and held the old one's constants while it loaded the new one's. Rather than hunt
for all that a bundle leaves behind, each gets new workers, as on the jax engine. A load on two workers then takes 0.07 s.
