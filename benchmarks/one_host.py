"""Runs a benchmark for several machines, such as machines.py, on this host alone. It needs root.

    python benchmarks/one_host.py 6 benchmarks/machines.py --workers 1 --megabytes-per-s 100 --build new=meshcut

Each machine is a network namespace with an equal share of the cores that this command may use. The machines still
share the host's caches and memory, and their round trips are shorter than a real network's.
"""

import argparse
import os
import secrets
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

from checker.campaign import ISOLATED
from checker.lab.disks import Disk
from checker.lab.machines import Machine
from checker.lab.network import become_router

DISK_BYTES = 2 << 30


def run_on_each(count: int, script: str, flags: list[str], folder: Path) -> int:
    """Runs the script on new machines, and returns whether it failed on any."""
    become_router()
    disks = [Disk(folder / str(n), DISK_BYTES) for n in range(count)]
    machines = [Machine(f"m{n}", n, folder / str(n), disk, mtu=60000) for n, disk in enumerate(disks)]
    (secret := folder / "secret").touch(0o600)
    secret.write_text(secrets.token_hex())
    cores, running = sorted(os.sched_getaffinity(0)), []
    common = [",".join(each.address for each in machines), "--secret-file", str(secret), "--interface", "eth0", *flags]
    for n, machine in enumerate(machines):
        first = n * len(cores) // count
        pinned = ["taskset", "-c", ",".join(map(str, cores[first : first + max(len(cores) // count, 1)]))]
        own = ["--me", str(n), "--scratch", str(machine.disk.path)]
        running.append(subprocess.Popen([*machine.enter, *pinned, sys.executable, script, *common, *own]))
    return any(each.wait() for each in running)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--is-isolated", action="store_true", help=argparse.SUPPRESS)
    parser.add_argument("machines", type=int)
    parser.add_argument("script")
    parser.add_argument("flags", nargs=argparse.REMAINDER)
    args = parser.parse_args()
    if args.is_isolated:
        sys.exit(run_on_each(args.machines, args.script, args.flags, Path(tempfile.mkdtemp())))
    with tempfile.TemporaryDirectory() as folder:
        command = [*ISOLATED, sys.executable, __file__, "--is-isolated", *sys.argv[1:]]
        sys.exit(subprocess.call(command, env=os.environ | {"TMPDIR": folder}))


if __name__ == "__main__":
    main()
