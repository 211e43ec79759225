"""Runs a command while real-time bursts take its cores away, as the hosts of virtual machines do. It needs root.

    python benchmarks/phases/stealing.py 2 python benchmarks/one_host.py 16 benchmarks/machines.py --workers 2 ...

The first argument is the number of cores in a machine. Most machines lose 4% of their time, and one in eight a third.
"""

import multiprocessing
import os
import random
import subprocess
import sys
import time

USUAL_SHARE, WORST_SHARE, WORST_IN = 0.04, 0.33, 8
MEAN_BURST_S, CHANGE_EVERY_S = 0.006, 3


def steal(core: int, machine: int) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    rng = random.Random(core)
    while True:
        is_worst = (machine + 3 * int(time.time() / CHANGE_EVERY_S)) % WORST_IN == 0
        share = WORST_SHARE if is_worst else USUAL_SHARE
        time.sleep(rng.expovariate(share / (1 - share) / MEAN_BURST_S))
        until = time.monotonic() + rng.expovariate(1 / MEAN_BURST_S)
        while time.monotonic() < until:
            pass


if __name__ == "__main__":
    for number, core in enumerate(sorted(os.sched_getaffinity(0))):
        multiprocessing.Process(target=steal, args=(core, number // int(sys.argv[1])), daemon=True).start()
    sys.exit(subprocess.call(sys.argv[2:]))
