# A job file trained without its caller's Gin bindings

**Found by** a review of the known limits, and shown by an independent test of fused operations.

**How it showed.** A rate that was bound to 0.5 trained as 0.1.

**Cause.** Only the user's own modules were compared with a fresh import.

**Fix.** The job's process reports its bindings, and one of the caller's that it lacks is refused. This ends only Gin's case. Other libraries' globals differ between any two processes, so they cannot be compared as the user's are. Comparing the program as the caller would trace it is left to try.

**Test.** `test_a_binding_is_refused_unless_the_job_makes_it_too`.

**Cost.** None.
