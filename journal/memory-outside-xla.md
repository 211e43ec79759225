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
