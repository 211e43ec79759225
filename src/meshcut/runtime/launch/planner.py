"""The process that certifies a run's plans for smaller meshes while it trains (see services/plan_keeper.py).

Its argument is a socket, on which it gets a `PlannerSetup` and then one order after another.
"""

import contextlib
import os
import socket
import sys
import warnings
from pathlib import Path

from meshcut.system import orphans, processes

NICENESS = 4
"""It gives way to the workers, but not so far that a run which needs a plan waits long for it on a busy machine."""


def main(coordinator: socket.socket) -> None:
    """Answers orders until the coordinator hangs up."""
    processes.die_with_parent()
    if processes.has_hung_up(coordinator.fileno(), 0):
        return
    coordinator.set_inheritable(False)
    os.nice(NICENESS)
    with contextlib.suppress(OSError):  # If memory runs out, the kernel should end this process and not a worker.
        Path("/proc/self/oom_score_adj").write_text("1000")
    warnings.simplefilter("ignore")  # The command has shown the job's.
    from meshcut.runtime.launch.plans import serve_orders  # This takes seconds, and must not outlast the coordinator.

    with coordinator.makefile("rwb") as stream, orphans.ended_with_this_process():
        serve_orders(stream)


if __name__ == "__main__":
    with contextlib.suppress(ConnectionError):
        main(socket.socket(fileno=int(sys.argv[1])))
    os._exit(0)  # It must not wait for threads that the job has started.
