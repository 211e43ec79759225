# meshcut.jit on CPU devices exceeded its cap

**How it showed.** `jit_on_cpu_devices_exceeds_its_cap.py`: one call took 246 MB under a cap of 200.

**Cause.** Only XLA's buffers were counted, and not its kernels' scratch. With that counted, the call still took 189 MB against a figure of
126: glibc kept 90 MB of freed scratch in the arenas of XLA's threads.

**Fix.** The figure includes scratch, as a worker's does. Under a cap, `malloc` is told to unmap large blocks when they are freed. The call
takes 110 MB.

XLA has many threads there, so sorts, FFTs and factorizations that do not wait for each other all count.

**Test.** `test_a_cap_on_cpus_covers_the_scratch_of_xlas_kernels`, and `test_kernels_that_can_run_at_once_each_count_their_scratch`.

**Cost.** A cap on CPU devices changes `malloc` for the caller's whole process, whose large arrays then fault their pages in afresh; not
measured. A tight cap may choose another plan.
