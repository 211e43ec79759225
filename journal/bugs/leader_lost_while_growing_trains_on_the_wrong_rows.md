# A worker trained on the wrong rows after a leader was lost during a resize

**Found by.** An independent test of the core under load and faults.

**How it showed.** Over 50 wrong steps were committed, with no abort.

**Cause.** The agent replaced its program's file, then waited, and only then told its state machine. A lost leader cancelled it in between. Every later child read the other plan, and none compared ids.

**Fix.** A program is written to a file of its own, which children see only in the same turn of the event loop in which the state machine hears of it. Workers, loaders and auditors compare its id with the one that they were told. Each entry of the ring names the plan and the ranks that it was cut for. A path for each program was rejected: descriptors are reused, so a late child could open something else.

**Test.** `tests/runtime/test_child_programs.py`, the first three tests.

**Cost.** Eight bytes a batch.
