"""Compares a bucket, a shared directory and local disks on one job, and the bucket with a plain parallel client.

python -m benchmarks.storages DIR [--gigabytes 4] [--workers 8] [--steps 600]

It needs `minio` and `etcd` on the path, and runs both on loopback. Local disks are two machines with two copies.
The runs' progress goes to standard error. Give enough steps for several commits: a bucket's may be minutes apart.
"""

import argparse
import contextlib
import itertools
import json
import multiprocessing
import os
import shutil
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from checker.lab.bucket import BUCKET, minio, variables
from meshcut.runtime import read_events

MESHCUT = str(Path(sys.executable).with_name("meshcut"))
DECODER = Path(__file__).with_name("short_steps.py")
NEIGHBOURS = 8
STORAGES = ("bucket", "shared", "local")
LARGE_JOB = Path(__file__).with_name("large_state.py")


def train(storage: str, folder: Path, workers: int, *arguments) -> tuple[dict, list[dict]]:
    """Runs a job on two machines, and returns its result and this command's events."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address, began_at = f"127.0.0.1:{probe.getsockname()[1]}", time.time()
    first = f"s3://{BUCKET}/{folder.name}" if storage == "bucket" else folder / "a"
    common = ["--secret-file", folder.parent / "secret", "--workers", workers // 2, "--rehearsal"]
    etcd = ["--etcd", "https://127.0.0.1:23790", "--etcd-tls", folder.parent / "etcd/secret"] * (storage == "local")
    leader = [MESHCUT, "train", *arguments, "--json", "--listen", address, "--run-dir", first, *common, *etcd]
    agent = [MESHCUT, "agent", "--coordinators", address, "--run-dir", folder / "b" if etcd else first, *common]
    with running(*agent, "--machine", "b"):
        output = subprocess.check_output(list(map(str, leader)), text=True)
    result = json.loads(output.splitlines()[-1])
    assert result["measured_process_bytes"] <= result["process_bytes"]
    return result, [event for event in read_events(first) if event["time"] >= began_at]


@contextlib.contextmanager
def running(*command):
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.terminate()


def times(events: list[dict], name: str) -> dict[int, float]:
    return {event.get("step", 0): event["time"] for event in events if event["event"] == name}


def commit_and_restore(storage: str, scratch: Path, gigabytes: float, workers: int) -> dict:
    """A commit lasts from its step's end to its event, and a restore from `resume` to the start of the next step."""
    flags = [LARGE_JOB, "--mesh", f"x={workers}", "--set", f"megabytes={gigabytes * 1000 / workers:.0f}"]
    flags += ["--keep", 1, "--commit-every", 100]
    train(storage, folder := scratch / f"large-{storage}", workers, *flags, "--steps", 1)
    result, events = train(storage, folder, workers, *flags, "--steps", 4)
    shutil.rmtree(folder, ignore_errors=True)
    return {
        "commit_s": times(events, "commit")[4] - times(events, "step")[4],
        "restore_s": times(events, "step")[2] - result["median_step_s"] - times(events, "resume")[1],
        "worker_mb": result["measured_process_bytes"] / 1e6,
        "digest": result["state_digest"],
    }


def default_interval(storage: str, scratch: Path, steps: int, workers: int) -> dict:
    """A commit costs what the steps during its save take beyond their neighbours. The host's speed drifts by more."""
    flags = [DECODER, "--mesh", f"data={workers // 2},model=2", "--steps", steps, "--keep", 1]
    result, events = train(storage, folder := scratch / f"small-{storage}", workers, *flags)
    shutil.rmtree(folder, ignore_errors=True)
    ends, commits = times(events, "step"), times(events, "commit")
    repeated = {event["step"] for event in events if event.get("repeated")}
    took = {step: ends[step] - ends[step - 1] for step in range(3, steps + 1) if not repeated & {step, step - 1}}
    during = {save: [step for step in took if save < step and ends[step - 1] <= at] for save, at in commits.items()}
    quiet, costs = took.keys() - set(itertools.chain(*during.values())), []
    for save in (saves := sorted(commits)[:-1]):
        usual_s = statistics.mean(took[step] for step in sorted(quiet, key=lambda step: abs(step - save))[:NEIGHBOURS])
        costs.append(sum(took[step] - usual_s for step in during[save]))
    if len(saves) < 2:
        sys.exit(f"{steps} steps hold too few commits to a {storage}. Give more --steps.")
    seconds = ends[steps] - ends[1]
    return {
        "seconds": seconds,
        "commits": len(saves),
        "last_interval_s": ends[saves[-1]] - ends[saves[-2]],
        "median_cost_s": statistics.median(costs),
        "cost_percent": 100 * sum(costs) / seconds,
        "error_percent": 100 * statistics.stdev(costs) * len(costs) ** 0.5 / seconds,
        "digest": result["state_digest"],
    }


def plain_client(gigabytes: float, workers: int) -> dict:
    """Each of as many processes uploads its share from memory and downloads it again, with obstore's defaults."""
    context = multiprocessing.get_context("spawn")
    barrier = context.Barrier(workers + 1)
    for number in range(workers):
        context.Process(target=_put_and_get, args=(number, int(gigabytes * 1e9 / workers), barrier)).start()
    marks = [(barrier.wait(), time.monotonic())[1] for _ in range(4)]
    return {"commit_s": marks[1] - marks[0], "restore_s": marks[2] - marks[1]}


def _put_and_get(number: int, size: int, barrier) -> None:
    from obstore.store import from_url

    store, data = from_url(f"s3://{BUCKET}/plain"), np.random.default_rng(number).bytes(size)
    barrier.wait()
    store.put(str(number), data)
    barrier.wait()
    back = store.get(str(number)).bytes()
    barrier.wait()
    assert back == data
    store.delete(str(number))
    barrier.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="on the disk that is to hold everything")
    parser.add_argument("--gigabytes", type=float, default=4)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--steps", type=int, default=600, help="of the decoder, at the default interval; 0 for none")
    parser.add_argument("--store-cores", type=int, default=0, help="for MinIO alone, as if it were on another machine")
    parser.add_argument("--storages", nargs="+", choices=STORAGES, default=STORAGES)
    args, digests = parser.parse_args(), {}

    def report(row: str, name: str, figures: dict) -> None:
        if digest := figures.pop("digest", None):
            assert digests.setdefault(row, digest) == digest, f"{name} ends in another state"
        print(f"{name:8}", *(f"{key} {value:.2f} " for key, value in figures.items()), flush=True)

    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.directory.resolve())))
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[: args.store_cores] or cores)
        port = stack.enter_context(minio(scratch / "minio"))
        os.sched_setaffinity(0, cores[args.store_cores :])
        os.environ.update(variables(f"http://127.0.0.1:{port}"), AWS_ALLOW_HTTP="true")
        (scratch / "secret").touch(0o600)
        (scratch / "secret").write_text(os.urandom(32).hex())
        if "local" in args.storages:
            stack.enter_context(running(MESHCUT, "etcd", scratch / "etcd", "--rehearsal"))
        if args.gigabytes:
            report("large", "plain", plain_client(args.gigabytes, args.workers))
        for storage in args.storages if args.gigabytes else ():
            report("large", storage, commit_and_restore(storage, scratch, args.gigabytes, args.workers))
        for storage in args.storages if args.steps else ():
            report("small", storage, default_interval(storage, scratch, args.steps, args.workers))


if __name__ == "__main__":
    main()
