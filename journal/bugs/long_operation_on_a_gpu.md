# On a GPU, one operation of over 6.5 s was taken for a hang (partly open)

**Found by** a review of the GPU workers, on stand-ins.

**How it showed.** A call that made no report for 12 s was aborted at every try, and the run ended with a message that names `--longest-operation`.

**Cause.** Only the module's reports counted as progress, and nothing can report from inside an operation.

**Fix.** We had written that no fix can keep both the 10 s and the slow worker, since the host sees the same in a long kernel as in a hang. That holds for the GPU's utilisation, but not for its memory: a kernel that waits only polls a few words. So once the reports have stood still for 2 s near an operation that may be long, the worker asks its `Driver` whether the device is at work, and each yes counts as a report (`xla/monitors/long_operations.py`). `CudaDriver` says yes if NVML finds the memory busy for 2% of the time, and no other process on the GPU. A stand-in says yes if one of XLA's threads runs outside a collective.

The 2 s outlast NVML's period, so work before a hang cannot put off its abort. The question has a thread of its own. A driver that fails, hangs or does not measure leaves everything as it was. The coordinator and its leases are unchanged.

**This has not run on a GPU.** NVML's calls were tried against a fake library. That a waiting kernel stays under 2% follows from how NCCL polls, and was not measured. If it does not, a hang near such an operation lasts until `--step-deadline`.

**Test.** `test_an_operation_may_take_any_time_while_its_device_is_at_work`, on real workers, and two tests of the driver in `tests/backends/test_cuda_driver.py`. The tests of hangs are unchanged.

**Cost.** A step that reports in time never asks. A GPU that wedges while another is in a long operation is found 6.5 s after that ends, as beside a long loop, and a flipped bit at the next report.

**What remains.** An operation that shows no traffic still looks exactly like a hang, so `test_a_long_operation_on_a_gpu_is_not_taken_for_a_hang` is still expected to fail.

**What failed.** [gpu-workers.md](../gpu-workers.md) has the earlier attempts. One more lost on reading: to wait longer on an eleventh try, in place of ending the run. A link that drops large packets would then get an abort after minutes, and every resume would repeat the ten failures.
