# A machine whose NumPy rounds differently ends the run (open)

**Found by.** A review of the known limits.

**How it showed.** Exit code 1 before the first step, with a message that names rounding. Nothing wrong is trained.

**Cause.** NumPy chooses its kernels by the processor, and batches are compared exactly.

**Fix.** None. Three designs were weighed, and none was built. Refusing machines with other features would refuse mixed clusters whose batches agree. Pinning the features would change the batches of stored runs, whose resumes would then be refused. Comparing with the command's bits would refuse machines that agree with each other and not with a login node. A real fix records the features with the run, and starts loaders only once those are known.

**Test.** `tests/runtime/test_other_data.py::test_machines_whose_numpy_rounds_differently_train_together`, which is expected to fail.

**Cost.** None.
