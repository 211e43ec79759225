# The documented range of ports ran out after a few faults

**How it showed.** `port_range_runs_out_after_aborts`, on both engines.

**Cause.** Paused workers keep their ports for their minute of grace. The jax engine could not bind a port in TIME_WAIT. Either ended the agent.

**Fix.** A worker [waits for a port](unplugged_machine_agent_exits.md), and its agent then ends the paused workers' grace. Both engines take their
ports through one function, which reuses those in TIME_WAIT. It listens at once, so two workers cannot take the same.

**Test.** `test_the_smallest_range_…` and `test_the_jax_engine_takes_a_port_…` in tests/runtime/test_outages.py.

**Cost.** With a tight range, a paused worker may be killed before it can report its abort. The promise allows that.
