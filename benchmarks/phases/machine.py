"""One machine's part in a run of the main job whose time is accounted for, on local disks with two copies.

Start the same command on every machine at once, with any launcher, each with its own --me. Then collect every
machine's --out, and give those folders to report.py.

    python benchmarks/phases/machine.py alpha,beta,gamma --me 0 --secret-file secret --scratch /scratch --out results

The first host also runs etcd and leads. Each machine samples its kernel's counters, and keeps the run's events.
"""

import argparse
import gzip
import json
import os
import shlex
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import psutil

JOB = Path(__file__).resolve().parent.parent / "scaled_decoder.py"
SAMPLE_EVERY_S = 0.1


def keep_sampling(path: Path) -> None:
    with path.open("w", buffering=1) as samples:
        while True:
            disk, cores = psutil.disk_io_counters(), psutil.cpu_times()._asdict()
            sample = {"time": time.time(), "cores": cores, "disk_busy_s": disk.busy_time / 1e3 if disk else 0}
            samples.write(json.dumps(sample) + "\n")
            time.sleep(SAMPLE_EVERY_S)


def kill_a_worker(history: Path, after_s: float, notes: dict) -> None:
    """Kills the first worker that this machine has started, that long after it was given its rank."""
    while not (history.exists() and '"worker_started"' in history.read_text()):
        time.sleep(SAMPLE_EVERY_S)
    time.sleep(after_s)
    started = next(json.loads(line) for line in history.read_text().splitlines() if '"worker_started"' in line)
    notes["struck_at"] = time.time()
    os.kill(started["pid"], signal.SIGKILL)


def commands(args: argparse.Namespace) -> list[list[str]]:
    """Returns what this machine runs. The last command is the one to wait for."""
    meshcut, secret = shlex.split(args.meshcut), ["--secret-file", str(args.secret_file.resolve())]
    leader, etcd = (f"{socket.gethostbyname(args.hosts[0])}:{args.port + offset}" for offset in (0, 1))
    common = [*secret, "--run-dir", "run", "--machine", f"m{args.me}", "--coordinators", leader]
    common += ["--workers", str(args.workers), "--failure-domain", f"m{args.me}"]
    if args.me:
        return [[*meshcut, "agent", *common]]
    working = len(args.hosts) - args.spares
    mesh = ["--mesh", f"data={working},model={args.workers}", "--workers-per-machine", str(args.workers)]
    place = ["--listen", leader, "--etcd", f"https://{etcd}"]
    train = [*meshcut, "train", str(JOB), *mesh, *place, *common, *shlex.split(args.flags)]
    return [[*meshcut, "etcd", "etcd", "--new", "--members", etcd, *secret], train]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("hosts", type=lambda text: text.split(","))
    add("--me", type=int, required=True, help="this machine's place among the hosts")
    add("--workers", type=int, default=8, help="on each machine")
    add("--spares", type=int, default=0, help="how many of the hosts the mesh leaves out")
    add("--meshcut", default="meshcut", help="the command to measure")
    add("--flags", default="--steps 30 --commit-every 10 --trace trace.json.gz --trace-steps 1-11", help="for `train`")
    add("--kill-after-s", type=float, help="the second host kills a worker this long after starting it")
    add("--secret-file", type=Path, required=True, help="the same secret on every machine")
    add("--scratch", type=Path, required=True, help="a new directory on this machine's own disk")
    add("--out", type=Path, required=True, help="where this machine leaves its events and samples")
    add("--port", type=int, default=8200, help="this and the next two")
    add("--limit-s", type=float, default=300.0, help="everything is ended after this long")
    args = parser.parse_args()
    out, history = args.out / f"m{args.me}", args.scratch / "run" / "events.jsonl"
    args.scratch.mkdir(mode=0o700, parents=True)
    out.mkdir(parents=True)
    notes = {"launched_at": time.time(), "cores": psutil.cpu_count()}
    threading.Thread(target=keep_sampling, args=[out / "samples.jsonl"], daemon=True).start()
    if args.me == 1 and args.kill_after_s:
        threading.Thread(target=kill_a_worker, args=[history, args.kill_after_s, notes], daemon=True).start()
    with (out / "output.txt").open("w") as output:
        started = [subprocess.Popen(each, cwd=args.scratch, stdout=output, stderr=output) for each in commands(args)]
    try:
        notes["exit_code"] = started[-1].wait(args.limit_s)
    finally:
        notes["ended_at"] = time.time()
        for process in started:
            process.kill()
        (out / "notes.json").write_text(json.dumps(notes))
        if history.exists():
            (out / "events.jsonl.gz").write_bytes(gzip.compress(history.read_bytes()))
        for trace in args.scratch.glob("trace.json.gz"):
            shutil.copy(trace, out)


if __name__ == "__main__":
    main()
