# An agent exited for good when its machine lost its address

**How it showed.** `unplugged_machine_agent_exits` and `jax_unplugged_machine_never_returns`. The review also suspected that an agent
never looks up its own address again. That was true: with a new address its workers could not be reached, or could not start.

**Cause.** A worker that could not bind reported a mistake in the flags. The agent chose its address once.

**Fix.** The command checks `--host` and `--ports` once, before it starts the agent. After that a worker, and the agent's own service
of copies, keep trying, and a `waiting` event says why. So does Gloo, whose failure to bind is now a network fault.
An agent that reaches a coordinator from another address than its workers' starts afresh.

**Test.** `test_a_machine_that_loses_its_address_…` and `test_an_address_that_was_never_…` in tests/runtime/test_outages.py, and the checker's `lost-address`.

**Cost.** There is a new message, `NeedsPort`. A machine whose route to the coordinators moves to another interface restarts its workers once.
