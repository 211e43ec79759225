"""The control protocol of a training run, written as three state machines that do no I/O and read no clock.

    Coordinator            Agent                 WorkerLease
    (one leads a run)      (one per machine)     (one per worker)
        | <---- Status ----- |  <-- Heartbeat, StepDone, Saved, Failed -- |
        | --- Assignment --> |  ------- Load, Join, Lease, Abort -------> |

Three ideas carry the protocol, and each has a worked example:

    generation       one attempt to run on a fixed set of workers, ended by any fault (coordinator/machine.py)
    lease            a worker's permission to run, which expires unless it is renewed (worker_lease.py)
    leader election  which of several coordinators may begin generations (coordinator/election.py)

Each state machine has one entry point, `handle(now, event) -> effects`, where `now` is a monotonic time in seconds. An
agent and its workers share a clock, but machines do not. `runtime.services` turns sockets, processes and disks into
events and carries out the effects. tests/simulation does the same with simulated ones.

Between machines the protocol is level-triggered: every Status and Assignment repeats all that its sender knows and that
has not been acknowledged, so any of them may be lost, duplicated or reordered. Inside a machine, messages travel in
order over socket pairs.
"""

from meshcut.runtime.protocol.agent.machine import Agent
from meshcut.runtime.protocol.coordinator.config import CoordinatorConfig
from meshcut.runtime.protocol.coordinator.machine import Coordinator
from meshcut.runtime.protocol.messages import Timing
from meshcut.runtime.protocol.worker_lease import WorkerLease
