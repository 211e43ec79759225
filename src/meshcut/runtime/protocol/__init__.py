"""The control protocol, as three state machines that do no I/O and read no clock.

    Coordinator  <- Status / Orders ->  Agent  <- Beat, StepDone, Saved / Join, Permit, Abort ->  WorkerLease

Each has one entry point, `handle(now, event) -> effects`. `now` is a monotonic time in seconds. An agent and its
workers share a clock; machines do not. The shells in `meshcut.runtime` turn sockets, processes and disks into
events, and carry out the effects.

Between machines the protocol is level-triggered: a Status or an Orders states everything that its sender
knows and that has not been acknowledged, so any of them may be lost, repeated or overtaken. Inside a machine
messages travel on socket pairs, in order.
"""

from meshcut.runtime.protocol.agent import Agent
from meshcut.runtime.protocol.coordinator import Coordinator, Mission
from meshcut.runtime.protocol.lease import WorkerLease
from meshcut.runtime.protocol.messages import Timing

__all__ = ["Agent", "Coordinator", "Mission", "Timing", "WorkerLease"]
