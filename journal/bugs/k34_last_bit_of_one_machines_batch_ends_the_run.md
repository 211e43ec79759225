# A machine whose NumPy rounded differently ended the run

**Found by** a review of the known limits.

**How it showed.** Exit code 1 before the first step, with a message that names rounding. Nothing wrong was trained.

**Cause.** NumPy chooses its kernels by the processor, and batches are compared exactly.

**Fix.** Three designs were rejected. Refusing machines with other features would refuse mixed clusters whose batches agree. Pinning the features always would change the batches of stored runs. Comparing with the command's bits would refuse machines that agree with each other and not with a login node.

Now nothing happens until machines disagree. The leader then disables the features that some lacked when they first met, loaders start Python again without those, and commits record them for audits, resumes and forks. A machine that comes later and has fewer features still cannot make the run's batches, and gets no step.

**Test.** `test_machines_whose_numpy_rounds_differently_train_together`.

**Cost.** One aborted step in a run that needs it, and a new start of Python for each of its loaders on newer machines.
