# A forged log entry made a resume run a program

**How it showed.** `stranger_runs_code_through_etcd`: the record's numerics named the folder from which XLA runs `ptxas`.

**Cause.** A resume pinned the recorded numerics whole, and options for XLA are kept among them.

**Fix.** The compiler drops all options from pinned numerics, so they come only from the command line. The record's are still compared with those. etcd's TLS is a second line of defence.

**Test.** `test_the_log_gives_the_compiler_no_option` in `tests/runtime/test_refusals.py`.

**Cost.** None. An honest run never pinned any.
