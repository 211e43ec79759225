"""Trains a job with multi-process JAX, restarting every worker from the last checkpoint when one fails.

It takes the flags of `meshcut train`, and writes the same `events.jsonl` and closing line of JSON. For several
machines, run it on each with the same --coordinator and --machines, and its own --machine. Gloo listens at the
address that the host's name resolves to. Checkpoints need a run directory that all machines share.
"""

import argparse
import itertools
import json
import os
import queue
import signal
import socket
import statistics
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

STARTED = time.time()


def parse_arguments():
    import jax_job  # after the clock has started, as it imports JAX

    parser = argparse.ArgumentParser(description=__doc__)
    jax_job.add_arguments(parser)
    add = parser.add_argument
    add("--steps", type=int, required=True)
    add("--run-dir", type=Path, required=True)
    add("--commit-every", type=int, help="by default nothing is saved")
    add("--seed", type=int, default=0)
    add("--restarts", type=int, default=0)
    add("--compilation-cache", type=Path)
    add("--heartbeat-timeout", type=int, default=100, help="seconds; JAX's default is 100, and its least is 1")
    add("--coordinator", help="host:port of machine 0; by default a free port on this machine")
    add("--machines", type=int, default=1)
    add("--machine", type=int, default=0)
    add("--rank", type=int, help="be this one worker")
    args = parser.parse_args()
    per_machine = jax_job.device_count(args) // args.machines
    args.local_ranks = range(args.machine * per_machine, (args.machine + 1) * per_machine)
    return args


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


class Launcher:
    def __init__(self, args):
        self.args = args
        self.step_ends: list[float] = []

    def record(self, event: dict):
        event = {"time": time.time()} | event
        with (self.args.run_dir / "events.jsonl").open("a") as log:
            log.write(json.dumps(event) + "\n")
        if event["event"] == "step":
            self.step_ends.append(event["time"])

    def start_worker(self, rank: int, coordinator: str, reports: queue.Queue) -> subprocess.Popen:
        # One core each under SCHED_BATCH was the fastest of the three ways of scheduling Gloo that we tried.
        cores = sorted(os.sched_getaffinity(0))
        pinned = ["chrt", "--batch", "0", "taskset", "-c", str(cores[rank % len(cores)])]
        command = [*pinned, sys.executable, *sys.argv, "--rank", str(rank), "--coordinator", coordinator]
        with (self.args.run_dir / f"rank{rank}.log").open("a") as log:
            worker = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True)
        self.record({"event": "worker_started", "rank": rank, "host": socket.gethostname(), "pid": worker.pid})

        def forward():
            for line in worker.stdout:
                if line.startswith('{"event"'):
                    reports.put(json.loads(line))
            reports.put({"event": "exit", "step": None, "code": worker.wait(), "rank": rank})

        threading.Thread(target=forward, daemon=True).start()
        return worker

    def attempt(self) -> bool:
        """Runs the workers until all have finished, or kills them all as soon as one fails."""
        coordinator = self.args.coordinator or free_address()
        reports, arrivals = queue.Queue(), Counter()
        workers = [self.start_worker(rank, coordinator, reports) for rank in self.args.local_ranks]
        try:
            while not (report := reports.get()).get("code"):
                arrivals[report["event"], report["step"]] += 1
                if arrivals[report["event"], report["step"]] < len(workers):
                    continue
                if report["event"] == "exit":
                    return True
                self.record(report)
            log = (self.args.run_dir / f"rank{report['rank']}.log").read_text()
            print(f"Rank {report['rank']} exited with code {report['code']}.", log[-1000:], file=sys.stderr)
            return False
        finally:
            for worker in workers:
                worker.kill()
            for worker in workers:
                worker.wait()

    def run(self):
        self.args.run_dir.mkdir(parents=True, exist_ok=True)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))  # so that the workers are cleaned up
        if not any(self.attempt() for _ in range(self.args.restarts + 1)):
            sys.exit("No restarts are left.")
        periods = [later - earlier for earlier, later in itertools.pairwise(self.step_ends)]
        summary = {"first_step_s": self.step_ends[0] - STARTED}
        if periods:
            summary |= {"median_step_s": statistics.median(periods), "worst_step_s": max(periods)}
        print(json.dumps(summary))


if __name__ == "__main__":
    arguments = parse_arguments()
    if arguments.rank is None:
        Launcher(arguments).run()
    else:
        import jax_worker

        jax_worker.work(arguments)
