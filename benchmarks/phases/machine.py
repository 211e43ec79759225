"""One machine's part in a run of the main job whose time is accounted for, on local disks with two copies.

Start the same command on every machine at once, with any launcher, each with its own --me. Then collect every
machine's --out, and give those folders to report.py.

    python benchmarks/phases/machine.py alpha,beta,gamma --me 0 --secret-file secret --scratch /scratch --out results

The first host also runs etcd and leads. Each machine samples its kernel's counters, and keeps the run's events.
"""

import argparse
import contextlib
import gzip
import itertools
import json
import os
import re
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
SHARD = re.compile(r"rank-\d+\.safetensors")


def saves_in(shards: Path) -> dict[str, list[int]]:
    """Returns the number of whole shards in each save on this disk, and the bytes of all its files."""
    found = {}
    for save in shards.glob("step-*"):
        with contextlib.suppress(FileNotFoundError):
            sizes = {file.name: file.stat().st_blocks * 512 for file in save.iterdir()}
            found[save.name] = [sum(bool(SHARD.fullmatch(name)) for name in sizes), sum(sizes.values())]
    return found


def processor_times() -> dict[int, list[float]]:
    """Returns the seconds that each process of the run has spent in its own code and in the kernel."""
    found = {}
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            found[process.pid] = process.cpu_times()[:2]
    return found


def keep_sampling(path: Path, run_dir: Path, every_s: float) -> None:
    with path.open("w", buffering=1) as samples:
        for number in itertools.count():
            disk, cores = psutil.disk_io_counters(), psutil.cpu_times()._asdict()
            sample = {"time": time.time(), "cores": cores, "disk_busy_s": disk.busy_time / 1e3 if disk else 0}
            sample["disk_bytes"] = [disk.read_bytes, disk.write_bytes] if disk else [0, 0]
            sample["links"] = {name: link[:2] for name, link in psutil.net_io_counters(pernic=True).items()}
            sample["saves"] = saves_in(run_dir / "shards")
            if number % 4 == 0:
                sample["processes"], sample["free_memory"] = processor_times(), psutil.virtual_memory().available
                sample["free_disk"] = shutil.disk_usage(run_dir.parent).free
            samples.write(json.dumps(sample) + "\n")
            time.sleep(every_s)


def end_with_the_leader(address: tuple[str, int], agent: subprocess.Popen) -> None:
    """Ends this machine's agent soon after the first host's part has ended, which closes that port."""
    while True:
        with contextlib.suppress(OSError), socket.create_connection(address) as connection:
            with contextlib.suppress(OSError):
                connection.recv(1)
            break
        time.sleep(0.5)
    time.sleep(5)
    agent.kill()


def kill_a_worker(history: Path, after_s: float, notes: dict) -> None:
    """Kills the first worker that this machine has started, that long after it was given its rank."""
    while not (history.exists() and '"worker_started"' in history.read_text()):
        time.sleep(0.1)
    time.sleep(after_s)
    started = next(json.loads(line) for line in history.read_text().splitlines() if '"worker_started"' in line)
    notes["struck_at"] = time.time()
    os.kill(started["pid"], signal.SIGKILL)


def commands(args: argparse.Namespace) -> list[list[str]]:
    """Returns what this machine runs. The last command is the one to wait for."""
    meshcut, secret = shlex.split(args.meshcut), ["--secret-file", str(args.secret_file.resolve())]
    leader, etcd = (f"{socket.gethostbyname(args.hosts[0])}:{args.port + offset}" for offset in (0, 1))
    common = [*secret, "--run-dir", "run", "--machine", f"m{args.me}", "--coordinators", leader]
    workers = 0 if args.only_leads and not args.me else args.workers
    common += ["--workers", str(workers), "--failure-domain", f"m{args.me}"]
    if args.me:
        return [[*meshcut, "agent", *common]]
    working = len(args.hosts) - args.spares - args.only_leads
    mesh = ["--mesh", f"data={working},model={args.workers}", "--workers-per-machine", str(args.workers)]
    place = ["--listen", leader, "--etcd", f"https://{etcd}"]
    train = [*meshcut, "train", str(args.job.resolve()), *mesh, *place, *common, *shlex.split(args.flags)]
    return [[*meshcut, "etcd", "etcd", "--new", "--members", etcd, *secret], train]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("hosts", type=lambda text: text.split(","))
    add("--me", type=int, required=True, help="this machine's place among the hosts")
    add("--workers", type=int, default=8, help="on each machine")
    add("--spares", type=int, default=0, help="how many of the hosts the mesh leaves out")
    add("--only-leads", action="store_true", help="the first host has no workers")
    add("--job", type=Path, default=JOB)
    add("--sample-every-s", type=float, default=0.1)
    add("--meshcut", default="meshcut", help="the command to measure")
    add("--flags", default="--steps 30 --commit-every 10 --trace trace.json.gz --trace-steps 1-11", help="for `train`")
    add("--kill-after-s", type=float, help="the second host kills a worker this long after starting it")
    add("--secret-file", type=Path, required=True, help="the same secret on every machine")
    add("--scratch", type=Path, required=True, help="a new directory on this machine's own disk")
    add("--out", type=Path, required=True, help="where this machine leaves its events and samples")
    add("--port", type=int, default=8200, help="this and the next three")
    add("--limit-s", type=float, default=300.0, help="everything is ended after this long")
    args = parser.parse_args()
    out, history = args.out / f"m{args.me}", args.scratch / "run" / "events.jsonl"
    args.scratch.mkdir(mode=0o700, parents=True)
    out.mkdir(parents=True)
    notes = {"launched_at": time.time(), "cores": psutil.cpu_count()}
    sampling = [out / "samples.jsonl", history.parent, args.sample_every_s]
    threading.Thread(target=keep_sampling, args=sampling, daemon=True).start()
    if args.me == 1 and args.kill_after_s:
        threading.Thread(target=kill_a_worker, args=[history, args.kill_after_s, notes], daemon=True).start()
    with (out / "output.txt").open("w") as output:
        started = [subprocess.Popen(each, cwd=args.scratch, stdout=output, stderr=output) for each in commands(args)]
    notes["pid"], sign_of_life = started[-1].pid, (args.hosts[0], args.port + 3)
    (out / "notes.json").write_text(json.dumps(notes))
    if args.me:
        threading.Thread(target=end_with_the_leader, args=[sign_of_life, started[-1]], daemon=True).start()
    try:
        with contextlib.nullcontext() if args.me else socket.create_server(sign_of_life, backlog=len(args.hosts)):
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
