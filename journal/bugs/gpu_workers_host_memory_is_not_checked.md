# A GPU worker's memory outside XLA's pool was not checked (partly open)

**How it showed.** A stand-in that was inflated far beyond `process_bytes` trained on, and ended with exit code 0.

**Cause.** `MemoryGuard` skipped every worker with an accelerator, because nobody had measured the 8 GiB that the figure allows for CUDA and the compiler.

**Fix.** Such a worker compares `VmHWM` with `process_bytes` after compiling, and after each restore, step and save, as a CPU worker does. `MESHCUT_IDLE_MIB` replaces the 8 GiB, and the message says by how much to raise it. So that an honest run is not ended, the figure now also counts XLA's pinned buffers, as a second copy of the state, and the module's text. A stand-in's counts its arrays too.

**Test.** `test_a_worker_whose_host_memory_is_over_its_estimate_takes_no_step` and `test_a_worker_that_outgrows_the_hosts_bound_…`.

**Cost.** `process_bytes` is larger. The 8 GiB are still not measured on a GPU.

**What failed.** At first real GPUs were held to the default 8 GiB too, and an independent review found that this could end honest runs. Each of NCCL's proxy connections pins about 9 MiB on the host, which [one deployment](https://github.com/tonyd2wild/DeepSeek-V4.1-Flash-vLLM-DGX-Spark/issues/8) measured at about 8 GiB with only four-way tensor parallelism. The number [grows with the communicators and their channels](https://github.com/NVIDIA/nccl/issues/986), and so with the wiring, which no plan knows. They are made during the first steps, after the check that follows compiling. XLA's pinned pool fragments, and may grow to 64 GB. No figure could be shown to be safe without a device, and a large one would make Slurm refuse the job. So a real GPU worker is checked only if `MESHCUT_IDLE_MIB` is set (`test_a_guess_at_what_cuda_and_nccl_hold_ends_no_run`), and `test_a_gpu_workers_host_memory_is_checked_unasked` is expected to fail. Slurm's request still follows from the guess, as it always has.

The ledger and `RLIMIT_DATA` are left out, because CUDA reserves far more than it touches. What NCCL and CUDA take on the device is still unchecked, and `test_a_gpu_workers_memory_outside_the_pool_is_checked` is expected to fail. The driver's figure for free memory covers all processes, such as a paused worker that is being replaced, and the target's reserve has never been measured. A check of the one against the other could end every run, with no device here to show it.
