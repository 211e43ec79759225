"""The control protocol, as three state machines that do no I/O and read no clock.

    Coordinator  <- Status / Assignment ->  Agent  <- Heartbeat, StepDone, Saved / Join, Lease, Abort ->  WorkerLease

Each has one entry point, `handle(now, event) -> effects`. `now` is a monotonic time in seconds. An agent and its
workers share a clock; machines do not. The shells in `meshcut.runtime` turn sockets, processes and disks into
events, and carry out the effects.

Between machines the protocol is level-triggered: a Status or an Assignment states everything that its sender
knows and that has not been acknowledged, so any of them may be lost, repeated or overtaken. Inside a machine
messages travel on socket pairs, in order.
"""

from meshcut.runtime.protocol.agent.machine import Agent
from meshcut.runtime.protocol.coordinator.machine import Coordinator, CoordinatorConfig
from meshcut.runtime.protocol.messages import Timing
from meshcut.runtime.protocol.worker_lease import WorkerLease

__all__ = ["Agent", "Coordinator", "CoordinatorConfig", "Timing", "WorkerLease"]
