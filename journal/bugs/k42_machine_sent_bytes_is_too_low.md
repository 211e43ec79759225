# `machine_sent_bytes` was too low on the jax engine

**Found by** a review of the known limits.

**How it showed.** It was 19% low for the quickstart on six devices.

**Cause.** It came from the plan, which has no padding or checksums.

**Fix.** It is counted from the module's own collectives, like `sent_bytes`, and the report has a line for the difference. The first version had each device send to each remote peer, which doubled a small gather. Each now counts as the least that must leave the machine.

**Test.** `tests/backends/test_xla_machine_traffic.py`.

**Cost.** One more walk over the module, if a machine has several devices.
