"""Times how long agents take to leave after SIGTERM, on one host, and checks the oldest kept commit afterwards.

    python benchmarks/drain.py DIR --megabytes 300 --commits 6 --leaving 1 3

Three agents work and three spares wait. The disks of those that have left are deleted. As a bound, it also times a
plain copy and sync of the bytes that the machines which leave hold.
"""

import argparse
import os
import shutil
import tempfile
import time
from pathlib import Path

from local_disks import LocalDisks, wait_until
from safetensors.numpy import load_file

JOB = """
import os, time, jax.numpy as jnp, numpy as np, meshcut
from jax.sharding import PartitionSpec as P

def batch(step):
    time.sleep(2.0 * (step >= {commits}))
    return np.int32(1)

def build(mesh):
    init = lambda key: dict(w=jnp.zeros((3, {columns}), jnp.int32))
    return meshcut.Job(mesh, init, batch, lambda s, x: (dict(w=s["w"] + x), dict()), dict(w=P("data")))
"""


def plain_copy_s(directories: list[Path], to: Path) -> tuple[float, int]:
    """Returns how long it takes to copy and sync these directories' shards one by one, and their bytes."""
    files, began_at = [file for each in directories for file in each.glob("shards/*/rank-*")], time.monotonic()
    for file in files:
        with open(shutil.copyfile(file, to), "rb") as copy:
            os.fsync(copy.fileno())
    return time.monotonic() - began_at, sum(file.stat().st_size for file in files)


def measure(folder: Path, megabytes: float, commits: int, leaving: int) -> None:
    (folder / "job.py").write_text(JOB.format(commits=commits, columns=int(megabytes * 1e6 / 12)))
    with LocalDisks(folder) as host:
        start, agent, times = host.start, host.agent, host.times
        agents = {name: agent(name) for name in ("old0", "old1", "old2")}
        host.train("job.py", "--mesh=data=3", "--steps=1000000", "--commit-every=1", "--keep=0")
        wait_until(lambda: times("commit"))
        for number in range(3):
            agent(f"new{number}")
        wait_until(lambda: len(times("agent_started")) == 6 and len(times("commit")) >= commits + 2)
        names = list(agents)[:leaving]
        bound_s, held_bytes = plain_copy_s([folder / name for name in names], folder / "copy")
        signalled_at = time.time()
        for name in names:
            agents[name].terminate()
        for name in names:
            agents[name].wait()
        left_s = time.time() - signalled_at
        for name in names:
            shutil.rmtree(folder / name)
        is_exported = start("export", "leader", "first", "--step", 1).wait() == 0
        is_right = is_exported and bool((load_file(folder / "first")["w"] == 1).all())
        print(
            f"{leaving} of 3 left after {left_s:.1f} s, having held {held_bytes / 1e6:.0f} MB, which a plain copy "
            f"takes {bound_s:.1f} s for. Step 1 is {'right' if is_right else 'LOST'}.",
            flush=True,
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--megabytes", type=float, default=300, help="of the state")
    parser.add_argument("--commits", type=int, default=6, help="at least this many are kept")
    parser.add_argument("--leaving", type=int, nargs="+", default=[1, 3], choices=[1, 2, 3])
    args = parser.parse_args()
    for count in args.leaving:
        with tempfile.TemporaryDirectory(dir=args.directory, ignore_cleanup_errors=True) as name:
            measure(Path(name).absolute(), args.megabytes, args.commits, count)
