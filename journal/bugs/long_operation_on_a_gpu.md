# On a GPU, one operation of over 6.5 s is taken for a hang (open)

**How it showed.** On stand-ins, a call that shows nothing for 12 s is aborted at every try, and the run ends with a message that names `--longest-operation`.

**Cause.** Two promises meet. A hang must abort within 10 s, and a slow worker must not abort.

**Fix.** None is possible that keeps both. Take one run in which a kernel needs 12 s, and one in which the GPU wedges in the same kernel. For 10 s the host sees the same in both: the last report, idle threads, no bytes, and a device that calls itself busy. So whatever it does at 10 s is wrong in one of them. Only a report from inside the kernel could tell them apart, and cuSolver's kernels, XLA's sort and a user's own make none. A prediction does not help, since the GPU can wedge in a kernel that is predicted to be long. So the user chooses, and the default keeps the 10 s. [gpu-workers.md](../gpu-workers.md) has what was tried.

**Test.** `test_a_long_operation_on_a_gpu_is_not_taken_for_a_hang` is expected to fail; `test_an_operation_that_looks_like_a_hang_is_given_more_time_only_on_request` demands an abort for the very same sleep. `test_a_hang_is_found_under_longest_operation_and_later_only_beside_a_long_one` is new, and passed without a change.

**Cost.** None.
