# GPU workers compile again in every recovery

**How it showed.** On a crowded machine, stand-ins took 17.8 s from a `resume` to the next step, where the promise check allows 15.

**Cause.** No cache is missed, for there is none. An abort replaces every worker, and each compiles the certified modules. For the check's job, about four fifths of that processor time go to the step, a fifth to `init`, and a twentieth to the greetings and the NaN counter. Nothing waits for data.

**Fix.** None. A resume needs no `init`, but compiling it on first use would put the compiler inside a call that is watched for hangs, where a GPU's compiler shows no progress. Keeping the executables needs a store on each machine whose key covers the processor or the GPU and its driver. Their reloading could be tried only on CPUs here, and a wrong one changes bits. Both risks are worse than the wait.

**Test.** `test_a_gpu_worker_that_resumes_does_not_compile_again` is expected to fail.

**Cost.** None.

**Since then** each machine keeps its executables (`backends/accelerator/machine_code.py`), which `tests/backends/test_machine_code.py` tests.
