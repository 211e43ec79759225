# A job file trained without its caller's Gin bindings

**Found by** a review of the known limits, and shown by an independent test of fused operations.

**How it showed.** A rate that was bound to 0.5 trained as 0.1.

**Cause.** Only the user's own modules were compared with a fresh import.

**Fix.** The job's process reports its bindings, and one of the caller's that it lacks is refused. That ended only Gin's case. Other libraries' globals differ between any two processes, so their effect is compared: a fork of the caller and a fresh process each trace the job (api/library_settings.py). A difference counts if three fresh processes agree, or if the caller holds a global that differs at every import.

A fork cannot compile once JAX has started, so the job is then built inside the trace. If the build reads an array's value, the fresh process computes it, and the fork is given it for the same operations. If the fork asks for another array, the two jobs differ. A new CPU client in the fork was tried first, and aborted on a mutex that it had inherited. Building in the caller itself was rejected, since that is what the fresh process is there to avoid.

**Test.** `test_a_binding_is_refused_unless_the_job_makes_it_too`, and tests/api/test_library_settings.py.

**Cost.** Each call from Python with a job file builds and traces it twice more. Planning the quickstart took 4.5, 3.4 and 4.0 s in the last release, and takes 6.2, 5.5 and 5.4 s, on a loaded machine.
