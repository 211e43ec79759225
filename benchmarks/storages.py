"""Compares a bucket, a shared directory and local disks on one job, and the bucket with a plain parallel client.

python -m benchmarks.storages DIR [--gigabytes 4] [--workers 8] [--steps 100]

It needs `minio` and `etcd` on the path, and runs both on loopback. Local disks are two machines with two copies.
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
DECODER = Path(__file__).parents[1] / "examples" / "decoder.py"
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
        output = subprocess.check_output(list(map(str, leader)), text=True, stderr=subprocess.DEVNULL)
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
    """The cost is how much longer the mean step is than those steps during which no save was open."""
    flags = [DECODER, "--mesh", f"data={workers // 2},model=2", "--set", "size=small", "--steps", steps]
    result, events = train(storage, scratch / f"small-{storage}", workers, *flags)
    ends, commits = times(events, "step"), times(events, "commit")
    periods = list(itertools.pairwise(ends.values()))[2:]
    quiet = [b - a for a, b in periods if not any(ends[step] <= a <= at for step, at in commits.items())]
    return {
        "seconds": periods[-1][1] - periods[0][0],
        "commits": len(commits) - 1,
        "cost_percent": 100 * (statistics.mean(b - a for a, b in periods) / statistics.mean(quiet) - 1),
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
    parser.add_argument("--steps", type=int, default=100, help="of the decoder, at the default interval; 0 for none")
    parser.add_argument("--storages", nargs="+", choices=STORAGES, default=STORAGES)
    args, digests = parser.parse_args(), {}

    def report(row: str, name: str, figures: dict) -> None:
        if digest := figures.pop("digest", None):
            assert digests.setdefault(row, digest) == digest, f"{name} ends in another state"
        print(f"{name:8}", *(f"{key} {value:.2f} " for key, value in figures.items()), flush=True)

    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.directory.resolve())))
        port = stack.enter_context(minio(scratch / "minio"))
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
