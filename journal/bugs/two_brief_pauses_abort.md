# Two brief pauses that overlapped aborted a step

**How it showed.** In `two_brief_pauses_abort` a machine and then the leader were each paused for 3.2 s, 6.2 s in all.

**Cause.** A lease lasted 5 s by the clock, so the machine's own pause counted as the leader's silence. So it did in the timeout
of its connections.

**Fix.** A lease has two ends. Its limit is 9 s after the oldest sign of life in the mesh, as before, and keeps the 10 s. The 5 s
of silence only make the usual recovery quick, so agents, workers and connections leave out the time in which they did not run. In
the simulator two pauses of 3.8 s now only delay, in either order.

A pause of over 5 s is still a fault, even if everything wakes together; the first version forgot that, and
`test_a_long_pause_of_the_whole_run_costs_one_abort` caught it.

**Test.** `test_overlapping_brief_pauses_…` in `tests/simulation/test_scripted_faults.py`, and `test_a_pause_of_the_listener_…` in
`tests/rpc/test_redundant.py`. The simulated worker now wakes at the end of a lease that it got since its last heartbeat, as the
real one always has.

**Cost.** `Lease` has a new field. A machine that is paused while it is cut off aborts after up to 9 s, and not 5. The native
transport's own deadline is the limit, so a worker whose control thread is held up sends until then.

**What failed.** A longer chain still aborts. A sign of life is an answered message, so it needs the machine and the leader to be awake
in turn, and it is up to 2 s old when a pause begins. The limit is 9 s, to leave a second for a busy machine to report.
`test_a_chain_of_brief_pauses_only_delays` shows it, and is expected to fail.

We first wrote that no cure is possible, because the others hear just what they would from a dead machine. That is false: between its
pauses the machine sends statuses, which wait for the leader, and its workers talk to their peers. Only 10 s in which nothing that a
machine sends arrives anywhere cannot be told from a cut. A cure would need the leader to send assignments unasked, so that a waking
machine can date its status, and a worker that wakes past its limit to wait for news before it aborts. The second changes the native
transport's own deadline.

Both were tried in the simulator. With unasked assignments alone, the machine still aborted as it woke. With half a second's grace as well, the chain only delayed.
That was not kept. The simulator has no transport whose deadline passes inside a collective, and lifting that deadline would let a worker send after its lease's limit.
