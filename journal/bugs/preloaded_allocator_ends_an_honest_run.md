# A preloaded tcmalloc ended honest runs

**How it showed.** An independent review saw jobs stop before step 1, with advice about `MESHCUT_IDLE_MIB`, under tcmalloc or glibc's `hugetlb=1`.
With gperftools 2.10 in `LD_PRELOAD`, the job `sorting_evaluation` of `tests/backends/hungry_job.py` ended after step 1: a worker held 420 MB and was refused 315 more, against a bound of 578.

**Cause.** Workers inherited the allocator. The bound counts on `mallopt` making glibc unmap each large block when it is freed, which tcmalloc ignores. Huge pages round the heap up.

**Fix.** The fork server starts without any preloaded library that has "malloc" in its name, and without the `glibc.malloc` tunables. jemalloc stays. It has kept within the
bound in every trial, and a library that links it may fail to load, for want of static TLS, unless it is preloaded.

**Test.** `test_a_preloaded_allocator_…` and `test_a_worker_keeps_the_preloads_…` in `tests/backends/test_worker_memory.py`. The first uses a stand-in, since CI has no tcmalloc.

**Cost.** The batch loader and the workers for GPUs come from the same fork server, so they lose tcmalloc too, and may be slower; not measured. The command and the compiler keep it.
An allocator in `/etc/ld.so.preload`, or one that is linked into Python, cannot be left out, and may still need `MESHCUT_IDLE_MIB`.
