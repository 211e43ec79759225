"""Measures commits on local disks with two copies, through the real commands on one host, and checks what was saved.

python benchmarks/saves.py DIR large      # 4.3 GB: a commit's rate, and the longest step during one. It needs 26 GB
python benchmarks/saves.py DIR adapter    # what each commit of a small adapter on frozen weights writes
    python benchmarks/saves.py DIR log        # what etcd holds as 100,000 commits of 512 ranks go by
    python benchmarks/saves.py DIR shards     # processor time for each shard at 512 and at 4,096, without the commands
"""

import argparse
import asyncio
import contextlib
import mmap
import os
import statistics
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import jax
import large_state
import numpy as np
import storage
from local_disks import LocalDisks
from safetensors import safe_open

from meshcut import commits, rpc
from meshcut.commits.etcd.client import EtcdCluster
from meshcut.commits.shards.peers import Peers
from meshcut.sharding import Mesh, Sharding, boxes
from meshcut.system.threads import read_status

WORKERS, COMMITS = 4, 2
ADAPTER_JOB = """
import jax, jax.numpy as jnp, numpy as np, meshcut

def init(key):
    return {"base": jax.random.bits(key, (4096, 4096)), "adapter": jnp.zeros((16, 4096), jnp.uint32)}

def step(state, rows):
    return state | {"adapter": state["adapter"] + state["base"][rows]}, {}

def build(mesh):
    return meshcut.Job(mesh, init, lambda step: np.arange(16, dtype=np.int32) + 16 * step, step)
"""


def synced_rate(folder: Path, megabytes: int) -> float:
    """Returns the MB/s at which the disk takes large direct writes from as many threads as there are workers."""
    block = mmap.mmap(-1, 1 << 23)
    block.write(os.urandom(len(block)))
    blocks = max(megabytes * 10**6 // len(block), 1)

    def write(path: Path) -> None:
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT), "wb", buffering=0) as file:
            file.writelines([block] * blocks)
            os.fsync(file.fileno())

    paths, began_at = [folder / f"bare{index}" for index in range(WORKERS)], time.monotonic()
    with ThreadPoolExecutor(WORKERS) as threads:
        list(threads.map(write, paths))
    took_s = time.monotonic() - began_at
    for path in paths:
        path.unlink()
    return WORKERS * blocks * len(block) / 1e6 / took_s


def train_and_export(host: LocalDisks, agents: int, *words: object) -> float:
    """Runs a job to its end, and exports it without the first agent's disk. Returns the seconds of the export."""
    names = [f"disk{index}" for index in range(agents)]
    started = [host.agent(name, WORKERS // agents) for name in names]
    for process in (host.train(*words, f"--mesh=data={WORKERS}"), *started):
        host.finish(process)
    assert not host.events("abort") and not host.events("save_failed")
    for name in names[1:]:
        host.start("serve", name)
    time.sleep(3)
    began_at = time.monotonic()
    host.finish(host.start("export", "leader", "out"))
    return time.monotonic() - began_at


def large(folder: Path, args: argparse.Namespace) -> None:
    disk_rate = synced_rate(folder, 2 * args.megabytes)  # As much as a commit writes with its copies.
    total_mb, steps = WORKERS * args.megabytes, COMMITS * args.every
    flags = f"--set=megabytes={args.megabytes}", f"--steps={steps}", f"--commit-every={args.every}", "--keep=1"
    with LocalDisks(folder) as host:
        export_s = train_and_export(host, args.agents, large_state.__file__, "--set=metric=none", *flags)
        ended_at, committed_at = ({e["step"]: e["time"] for e in host.events(kind)} for kind in ("step", "commit"))
    step_s = {step: ended_at[step] - ended_at[step - 1] for step in range(2, steps + 1)}
    median_s, longest_s = statistics.median(step_s.values()), max(step_s[n] for n in range(args.every, steps + 1))
    rates = [total_mb / (at - ended_at[step]) for step, at in committed_at.items()]

    job = large_state.build({"data": WORKERS}, str(args.megabytes))
    added = np.zeros(large_state.COLUMNS, np.uint32)
    for step in range(steps):
        added = added * 1664525 + job.batch(step)
    with safe_open(folder / "out", "numpy") as saved:
        for name in range(large_state.LEAVES):
            first = np.asarray(jax.jit(lambda key, name=name: job.init(key)[name])(jax.random.key(0)))
            assert np.array_equal(saved.get_tensor(str(name)), first * pow(1664525, steps, 1 << 32) + added), name

    print(f"the disk takes {disk_rate:.0f} MB/s, synced; the export ran at {total_mb / export_s:.0f} MB/s and is right")
    print(f"longest step during a save: {longest_s / median_s:.1f} times the median of {median_s:.3f} s")
    each, rate = ", ".join(f"{rate:.0f}" for rate in rates), min(rates)
    print(f"commit of {total_mb / 1000:.1f} GB: {rate:.0f} MB/s, {rate / disk_rate:.0%} of the disk's (each: {each})")


def adapter(folder: Path, args: argparse.Namespace) -> None:
    (folder / "job.py").write_text(ADAPTER_JOB)
    steps = 5
    with LocalDisks(folder) as host:
        train_and_export(host, args.agents, "job.py", f"--steps={steps}", "--commit-every=1", "--keep=0")
    base = np.asarray(jax.random.bits(jax.random.key(0), (4096, 4096)))
    with safe_open(folder / "out", "numpy") as saved:
        assert np.array_equal(saved.get_tensor("base"), base)
        assert np.array_equal(saved.get_tensor("adapter"), base[: 16 * steps].reshape(steps, 16, -1).sum(0, np.uint32))
    saves = (folder.glob(f"disk*/shards/step-{step:09}.*/*") for step in range(1, steps + 1))
    sizes = (f"{sum(file.stat().st_size for file in files) / 1e6:.2f}" for files in saves)
    print(f"MB written by each commit of a 0.26 MB adapter, both copies: {', '.join(sizes)}. The export is right.")


def log(folder: Path, args: argparse.Namespace) -> None:
    with LocalDisks(folder) as host:
        etcd = commits.Etcd.of([f"https://{host.etcd}"], "run", folder / "secret")
        EtcdCluster(etcd, retry_for_s=60).call("/kv/range", {"key": "AA=="})
        writer = storage.started_log(folder / "leader", storage.schema_of(512, 1), etcd)
        (server,) = Path(f"/proc/{host.member.pid}/task/{host.member.pid}/children").read_text().split()
        for step in range(1, args.commits + 1):
            commit = writer.commit(step, np.random.default_rng(step).integers(1, 2**63, 512).tolist(), older=4)
            if step % max(args.commits // 5, 1) == 0:
                began_at = time.monotonic()
                assert commits.open_log(folder / "leader", etcd).commits[-1] == commit
                open_ms = (time.monotonic() - began_at) * 1e3
                sizes = {file.name: file.stat().st_size / 1e6 for file in (folder / "etcd").rglob("*")}
                print(
                    f"after {step} commits: database {sizes['db']:.1f} MB, disk {sum(sizes.values()):.0f} MB, memory "
                    f"{read_status(f'/proc/{server}/status', 'VmRSS') / 1e3:.0f} MB; opened in {open_ms:.0f} ms",
                    flush=True,
                )


def shards(folder: Path, _: argparse.Namespace) -> None:
    for machines in (64, 512):
        cpu_s = asyncio.run(time_many_shards(folder / str(machines), machines))
        each = ", ".join(f"{name} {seconds / machines / 8 * 1e6:.0f}" for name, seconds in cpu_s.items())
        print(f"{8 * machines} shards, microseconds for each: {each}. The export is right.", flush=True)


async def time_many_shards(folder: Path, machines: int) -> dict[str, float]:
    """One directory stands for all machines but the first, which has lost its disk."""
    mesh, secret, cpu_s = Mesh.of({"data": machines, "model": 8}), rpc.Secret.generate(), {}
    sharding = Sharding((mesh.sub_axes_of("data"), mesh.sub_axes_of("model")))
    whole = np.arange(machines * 4 * 256, dtype=np.uint32).reshape(-1, 256)
    leaves = [commits.SavedLeaf(f"w{index}", whole.shape, "uint32", sharding) for index in range(8)]
    schema, save, source = commits.Schema.of(mesh, leaves), commits.Save(1, 1), commits.Shards(folder)
    writer = storage.started_log(folder, schema)
    blocks = (boxes.view(whole, boxes.whole(whole.shape), sharding.box(whole.shape, rank)) for rank in range(mesh.size))
    checksums = [source.write(schema, save, rank, [block] * len(leaves)) for rank, block in enumerate(blocks)]
    empty = commits.Shards(folder / "empty")
    healing, serving = [await commits.CopyService.start(on, secret, "m0", rpc.Address()) for on in (empty, source)]
    ranks = (tuple(range(8 * index, 8 * index + 8)) for index in range(machines))
    placed = (commits.Machine(f"m{index}", serving.address, each, f"m{index}") for index, each in enumerate(ranks))
    writer.record_placement(commits.Placement(tuple(placed)))

    @contextlib.contextmanager
    def timed(name: str) -> Iterator[None]:
        began_s = time.process_time()
        yield
        cpu_s[name] = time.process_time() - began_s

    with timed("commit"):
        assert source.find_missing(save, checksums) is None
        writer.commit(1, checksums, room=source.room([save]))
    with timed("healing a machine"), healing.connect() as pool:
        assert await healing.heal(writer.checkpoint(), pool) == [] and len(empty.held(save, checksums)) == 16
    with timed("export"), commits.read_saved(folder) as reader:
        assert all(np.array_equal(reader.read_whole(leaf.name), whole) for leaf in leaves)
    with timed("finding its machines"):
        saved, others = writer.checkpoint(), Peers(secret)
        assert all(rank in next(others.copies(saved, rank)).machine.ranks for rank in range(mesh.size))
    return cpu_s


if __name__ == "__main__":
    rows = {"large": large, "adapter": adapter, "log": log, "shards": shards}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("rows", nargs="+", choices=rows)
    parser.add_argument("--agents", type=int, default=4, choices=[2, 4])
    parser.add_argument("--megabytes", type=int, default=1075, help="of the large state, for each of four workers")
    parser.add_argument("--every", type=int, default=60, help="steps between commits of the large state")
    parser.add_argument("--commits", type=int, default=100_000, help="for the log")
    args = parser.parse_args()
    for row in args.rows:
        with tempfile.TemporaryDirectory(dir=args.directory, ignore_cleanup_errors=True) as name:
            rows[row](Path(name).absolute(), args)
