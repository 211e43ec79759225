"""What saving costs, beside the least that it could: a bare write and sync of the same bytes.

python benchmarks/storage.py DIR --workers 16 --megabytes 25
python benchmarks/storage.py DIR --workers 4 --megabytes 430 --entries 100000 --etcd 127.0.0.1:23790 --etcd-tls FILE
"""

import argparse
import asyncio
import multiprocessing
import os
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from meshcut import commits as store
from meshcut import rpc
from meshcut.hardware.target import Target
from meshcut.sharding import Mesh, Sharding
from meshcut.weights.export import export_safetensors
from meshcut.weights.selection import Selection

REPEATS = 5
LEAVES = 40


def schema_of(workers: int, megabytes: float) -> store.Schema:
    mesh = Mesh.of({"x": workers})
    shape = (max(int(megabytes * 1e6 / LEAVES / 4096), 1), 1024 * workers)
    return store.Schema.of(
        mesh, [store.SavedLeaf(f"w{i}", shape, "float32", Sharding(((), mesh.sub_axes))) for i in range(LEAVES)]
    )


def started_log(run_dir: Path, schema: store.Schema, etcd: store.Etcd | None = None) -> store.CommitLog:
    log = store.open_log(run_dir, etcd)
    log.begin_generation("benchmark")
    log.record_run(store.Run("", 0, {}, "", "", b"", Target(), schema))
    return log


def seconds(action: Callable[[], object]) -> float:
    began = time.perf_counter()
    action()
    return time.perf_counter() - began


def worker(run_dir: Path, schema: store.Schema, rank: int, barrier, results) -> None:
    blocks = [np.random.default_rng(rank).random(leaf.block_shape, np.float32) for leaf in schema.leaves]
    shards, checksum = store.Shards(run_dir), 0

    def bare() -> None:
        with open(run_dir / f"bare{rank}", "wb") as file:
            file.writelines(block.data for block in blocks)
            file.flush()
            os.fsync(file.fileno())

    def save() -> None:
        nonlocal checksum
        checksum = shards.write(schema, store.Save(1, 1), rank, blocks)

    def restore() -> None:
        commit = store.Commit.of(store.Save(1, 1), [checksum] * schema.mesh.size)
        shards.restore(store.Checkpoint(commit, schema), schema, rank, blocks)

    times = []
    for _ in range(REPEATS):
        shards.path(store.Save(1, 1), rank).unlink(missing_ok=True)
        (run_dir / f"bare{rank}").unlink(missing_ok=True)
        for action in (bare, save, restore):
            barrier.wait()
            cpu_began = time.process_time()
            times.append((seconds(action), time.process_time() - cpu_began))
            barrier.wait()
    results.put((rank, checksum, np.reshape(times, (REPEATS, 3, 2))))


def shards_row(run_dir: Path, schema: store.Schema) -> store.CommitLog:
    ranks = range(schema.mesh.size)
    log, barrier, results = started_log(run_dir, schema), multiprocessing.Barrier(len(ranks)), multiprocessing.Queue()
    for rank in ranks:
        multiprocessing.Process(target=worker, args=(run_dir, schema, rank, barrier, results)).start()
    _, checksums, times = zip(*sorted(results.get() for _ in ranks), strict=True)
    wall, cpu = np.median(np.max(times, axis=0)[..., 0], axis=0), np.median(np.sum(times, axis=0)[..., 1], axis=0)
    for index, name in enumerate(["bare write and sync", "save", "restore (cached)"]):
        print(f"{name}: {wall[index]:.3f} s, {cpu[index]:.3f} CPU-s")
    log.commit(1, checksums)
    with store.read_saved(run_dir) as reader:
        print(f"export: {seconds(lambda: export_safetensors(Selection(reader), run_dir / 'out')):.3f} s")
    return log


async def copies_row(run_dir: Path, commit: store.Commit) -> None:
    """Both ends run in this process, so this is a lower bound on the speed."""
    secret, directories = rpc.Secret.generate(), {"here": run_dir, "there": run_dir / "there"}
    here, there = [
        await store.CopyService.start(store.Shards(path), secret, name, rpc.Address())
        for name, path in directories.items()
    ]
    machines = (
        store.Machine("here", here.address, tuple(commit.shards), "here"),
        store.Machine("there", there.address, (), "there"),
    )
    began = time.perf_counter()
    await here.replicate(store.Placement(machines), commit.save, commit.shards)
    print(f"second copy over TLS: {time.perf_counter() - began:.3f} s")


def log_row(run_dir: Path, entries: int, etcd: store.Etcd | None) -> None:
    log = started_log(run_dir, schema_of(512, 1), etcd)
    checksums = np.random.default_rng(0).integers(1, 2**63, 512).tolist()
    times = [seconds(lambda step=step: log.commit(step, checksums)) for step in range(entries)]
    opening = statistics.median(seconds(lambda: store.open_log(run_dir, etcd).checkpoint()) for _ in range(REPEATS))
    print(
        f"log in {'etcd' if etcd else 'files'}, 512 ranks: commit {statistics.median(times[:100]) * 1e3:.2f} ms at "
        f"first and {statistics.median(times[-100:]) * 1e3:.2f} ms after {entries}; open {opening * 1e3:.1f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", help="on the disk to measure")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--megabytes", type=float, default=25, help="for each worker")
    parser.add_argument("--entries", type=int, default=1000)
    parser.add_argument("--etcd", help="endpoints")
    parser.add_argument("--etcd-tls", type=Path, help="as for `meshcut train`")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.directory) as name:
        scratch = Path(name)
        commit = shards_row(scratch / "shards", schema_of(args.workers, args.megabytes)).latest
        asyncio.run(copies_row(scratch / "shards", commit))
        log_row(scratch / "files", args.entries, None)
        if args.etcd:
            log_row(scratch / "etcd", args.entries, store.Etcd.of(args.etcd.split(","), scratch.name, args.etcd_tls))


if __name__ == "__main__":
    main()
