"""The coordinator's and the agent's processes. They connect the state machines of `runtime.protocol` to real I/O."""
