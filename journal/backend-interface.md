# One backend interface, and a platform that is handed in

**The problem.** A review found each engine spread over three interfaces in two packages, and the `jax` engine built on top
of the `native` one: its compiler, rewrites, memory model and numerics. It could not run without the C++, and there was no
place for a second kind of device. On JAX 0.12.2 the matmul rewrite did nothing, and nothing said so.

## Siblings, without weakening a promise

"Engine" mixed two choices: the collectives and the platform. The obvious way to separate the packages was to let the XLA
backend use stock XLA on CPUs. But `--engine jax` would then lose the same bits on Intel and AMD, and its bound on the
scratch of matmuls. So the platform became a protocol that the registry hands in. With the C++ installed, the XLA backend
gets the CPU backend's platform, and without it, stock XLA. The pinned platform extends the stock one, so the fallback is
the same code with six methods fewer, and one test trains and resumes on it with the CPU backend blocked in every process.

The digests of matmuls, a convolution, sums and elementwise functions are the same as before the change.

## The fragile parts

| part | options | outcome |
|---|---|---|
| finding operations | by Python class (filtered in C++), or by name (a Python call for each operation) | by name. In 0.12.2 the public `DotGeneralOp` is a subclass of the registered class, so the filter matched nothing |
| patching the allocator | mandatory; optional with a looser bound | optional with the **same** bound. We expected to need a margin, but with glibc's `mmap` threshold fixed at 64 KiB the test of elementwise, scatter and many-array programs passes unpatched |
| disassembling for extensions | demand all of the compiling processor's; compile for each machine type; keep it | kept, with the first as its fallback. Demanding all would keep AMD machines out of every run that began on a Xeon and the reverse. Compiling for each type would change f16 results between machines. We found no way to give jaxlib's CPU compiler a feature list |
| scraping HLO text | text; jaxlib's instruction objects | objects. Only a constant's type is still read from text, because jaxlib 0.10 has no accessor, and an unreadable one stops the compile |
| a dummy FFI handler for every target | | the real handlers. A custom call that workers lack now fails in `plan`, and not in every worker |
| the regression for an idle worker | | each worker checks it after loading, and refuses before its first step |
| the ordering token | | only on CPUs, with a test that reads the dependency back from XLA's optimized module |

## Postconditions

A postcondition that reuses a rewrite's pattern goes blind together with it. So the checks walk the module afresh, and the
ones about scratch compare XLA's *output* with what was matched in its input. The test hides each of nine operations from
the rewrites in turn, and expects the compile to stop. Rewrites that only save time have tests but no postcondition.

## What jaxlib 0.12.2 does differently

- Its tiled emitter divides by zero on an elementwise operation over 2^35 elements (2^33 compiles). A step that large should
  be refused with its size, so the compile is repeated without that emitter when the process dies of SIGFPE.
- It stores a device's slice of a closed-over table (50 MB in our test), which 0.10.2 fuses into its user. We suspect the
  barrier that keeps dynamic slices apart. The bound counts the copy; removing it is open.
