# A worker over its memory bound trained on

**How it showed.** `overrun_is_never_noticed.py`: a worker at 376 MB, against 146, ended with exit code 0. At `RLIMIT_DATA` a worker died
of `bad_alloc` ten times, and the message pointed to the out-of-memory killer. On the jax engine the figure was only an estimate.

**Cause.** The bound was compared with the kernel's figure once, before the first step.

**Fix.** `runtime/worker/memory_guard.py`, for training and for the workers of `check` and `meshcut.jit`. A ledger
(`native/cpu_kernels/ledger.h`) admits each request of 1 MiB or more by XLA or LAPACK only if what the process holds, plus the request, is
within `process_bytes`. A refused step is a failure of cause `memory`: it is never tried again, and the steps before it are replayed and
committed. After each restore, step and save the worker also compares `VmHWM`. If that is over, the granted steps are committed and the run
ends with 1.

**Test.** In `test_worker_memory.py`, a compiler that forgets a sort's scratch, on both engines and in a pool, with and without the ledger.
`test_scripted_faults.py` has the coordinator's part.

**Cost.** One system call a step, one read of /proc for each large allocation that the pool cannot serve, and an indirect call for each
`malloc` in XLA; not measured. The protocol has the new `OverBound`, `Status.overrun` and `Cause.MEMORY`. A run that used to overrun
silently now ends.

**What failed.** The pool cannot own blocks from `malloc` and `new`, because one library frees what another allocated, so the ledger only
admits them. It cannot answer a refusal with an error either, since XLA aborts on `bad_alloc`: the thread stays parked until its worker is
replaced. Its limit is `process_bytes` and not `peak_bytes`, as a kernel may reserve what it never touches. GPU workers have
[their own entry](gpu_workers_host_memory_is_not_checked.md).

The script can now exit with 2, "could not be made to grow". It reads `VmHWM` only after it has inflated the worker, which the
overrun has ended by then. A copy that reads it after each MiB exits with 1 before this fix, and with 0 after it.
An independent review found that copy [as strict](../test-reviews.md). The original is left as it is, and so still exits with 2: only
prolonging a known overrun could let it pass.
