# A machine that never became ready kept its ranks

**How it showed.** In `unready_machine_keeps_ranks_for_ever` an agent answered but could not fetch the program, and in
`machine_without_workers_blocks_run` its fork server hung. The run waited for ever beside a free spare, and said nothing.

**Cause.** Only RUNNING had deadlines. Nor did a status say whether a spare had workers.

**Fix.** A status says whether the machine has loaded workers, and such spares are preferred. After 15 s in GATHERING a `waiting`
event names the late machines. At the stall limit loaded spares take over, if they can replace all of them, so machines that all
load slowly are left alone. A first claim that the log does not answer is now reported too.

**Test.** `tests/simulation/test_phases.py` has each stage at which a start can block. `python -m tests.simulation --lasting` adds
faults that are never undone but leave a whole mesh, and requires that the run finishes and every coordinator ends.

**Cost.** `Status` has a new field. A machine that needs a stall limit longer than the others to finish a kernel after an abort
loses its ranks to a spare.
