"""Makes this machine slow, by taking two thirds of every core in short bursts, until it is ended. It needs root.

python benchmarks/phases/slow_down.py
"""

import multiprocessing
import os
import random
import time

SHARE, MEAN_BURST_S = 2 / 3, 0.006


def take(core: int) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    rng = random.Random(core)
    while True:
        time.sleep(rng.expovariate(SHARE / (1 - SHARE) / MEAN_BURST_S))
        until = time.monotonic() + rng.expovariate(1 / MEAN_BURST_S)
        while time.monotonic() < until:
            pass


if __name__ == "__main__":
    for core in os.sched_getaffinity(0):
        multiprocessing.Process(target=take, args=[core]).start()
