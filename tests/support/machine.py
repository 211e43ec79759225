"""What the tests need of the machine that they run on. `make test` runs this module before pytest.

python -m tests.support.machine install     # as root, installs the system packages that are missing
python -m tests.support.machine jobs        # prints how many tests to run at once
"""

import contextlib
import functools
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PACKAGES = {
    "chromium": "chromium",
    "etcd": "etcd-server",
    "ip": "iproute2",
    "mkfs.ext4": "e2fsprogs",
    "mount": "mount",
    "munged": "munge",
    "nft": "nftables",
    "nsenter": "util-linux",
    "objdump": "binutils",
    "sbatch": "slurm-client",
    "slurmctld": "slurmctld",
    "slurmd": "slurmd",
    "tc": "iproute2",
    "unshare": "util-linux",
}
"""The Debian package that provides each program which a test runs."""

CONDA_PACKAGES = {
    "kube-apiserver": "kubernetes-server",
    "kubectl": "kubernetes-client",
    "minio": "minio-server",
    "sshd": "openssh",
}
"""The same for the programs that Debian lacks, or would open to the network. They come from conda-forge, and go into
`CONDA_PREFIX`."""
CONDA_PREFIX = Path(__file__).parents[2] / ".venv" / "servers"

SERVICES = {"etcd-server": "etcd", "munge": "munge", "slurmctld": "slurmctld", "slurmd": "slurmd"}
"""Debian starts these when their package is installed. The tests start their own, on loopback."""

PRIVILEGES = {
    "mounts": ["unshare", "--mount", "mount", "-t", "tmpfs", "none", "."],
    "network namespaces": ["unshare", "--net", "sh", "-c", "ip link add type veth && nft add table ip probe"],
    "process and time namespaces": ["unshare", "--mount", "--pid", "--time", "--fork", "--mount-proc", "true"],
    "other users": ["chown", "65534", "."],
    "loop devices": ["unshare", "--mount", "sh", "-c", "mkfs.ext4 -q image 4M && mount -o loop image ."],
}
"""A command that succeeds only if we have the privilege. Root in a container often lacks some of them."""

GIB = 1 << 30


def missing_packages(programs: Iterable[str]) -> list[str]:
    """Returns the packages that must be installed for these programs to be found."""
    return sorted({(PACKAGES | CONDA_PACKAGES)[program] for program in programs if not shutil.which(program)})


@functools.cache
def has_privilege(name: str) -> bool:
    """Tries the privilege in a namespace of its own, which leaves nothing behind."""
    with tempfile.TemporaryDirectory() as scratch, contextlib.suppress(FileNotFoundError):
        return subprocess.run(PRIVILEGES[name], cwd=scratch, capture_output=True).returncode == 0
    return False


def is_ci() -> bool:
    """Returns whether this is continuous integration, where no test may be left out for want of a package."""
    return os.environ.get("CI", "").lower() not in ("", "0", "false")


def install() -> None:
    """Installs the missing packages if it can, and says what it does. The tests report whatever is still missing."""
    if not (packages := missing_packages(PACKAGES)):
        return
    if os.geteuid() != 0 or not shutil.which("apt-get"):
        why = "that needs root" if os.geteuid() != 0 else "there is no apt-get"
        print(f"Not installing {' '.join(packages)}, because {why}. The tests that need them will be left out.")
        return
    print(f"Installing the system packages that the tests need: {' '.join(packages)}", flush=True)
    _apt_get("update")
    if not _apt_get("install", *packages):
        for package in packages:  # One that this distribution lacks must not keep out the others.
            _apt_get("install", package)
    still_missing = missing_packages(PACKAGES)
    services = [SERVICES[package] for package in packages if package in SERVICES and package not in still_missing]
    if services and Path("/run/systemd/system").exists():
        print(f"Turning off the services that came with them: {' '.join(services)}", flush=True)
        subprocess.run(["systemctl", "disable", "--now", "--quiet", *services])
    if still_missing:
        print(f"Could not install {' '.join(still_missing)}. The tests that need them will be left out.")


def use_conda_programs() -> None:
    """Puts them on the path of this process and its children."""
    os.environ["PATH"] += f":{CONDA_PREFIX / 'bin'}"


def install_from_conda() -> None:
    """Installs the missing ones with whichever client of conda there is. That needs no root."""
    use_conda_programs()
    if not (packages := missing_packages(CONDA_PACKAGES)):
        return
    if client := next(filter(shutil.which, ("micromamba", "mamba", "conda")), None):
        print(f"Installing {' '.join(packages)} in {CONDA_PREFIX}", flush=True)
        shutil.rmtree(CONDA_PREFIX, ignore_errors=True)
        channel = "--override-channels", "-c", "conda-forge"
        command = [client, "create", "-y", "-q", "-p", CONDA_PREFIX, *channel, *CONDA_PACKAGES.values()]
        subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
    if missing_packages(CONDA_PACKAGES):
        why = f"{client} failed" if client else "there is no micromamba, mamba or conda"
        print(f"Could not install {' '.join(packages)}, because {why}. The tests that need it will be left out.")


def _apt_get(*arguments: str) -> bool:
    command = ["apt-get", "-y", "-qq", "--no-install-recommends", *arguments]
    environment = os.environ | {"DEBIAN_FRONTEND": "noninteractive"}
    return subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL).returncode == 0


def jobs(cores: int, memory_bytes: int) -> tuple[int, int, int]:
    """Returns how many ordinary tests to run at once, how many of those marked `processes`, and how many phases.

    A small machine runs one phase at a time, because tests at idle priority would starve there.
    """
    side_by_side = cores >= 16 and memory_bytes >= 60 * GIB
    ordinary = min(cores if cores <= 2 else cores * 3 // 4, memory_bytes // ((5 if side_by_side else 2) * GIB))
    with_processes = min(cores // 2, memory_bytes // (6 * GIB))
    return max(ordinary, 1), max(with_processes, 1), 16 if side_by_side else 1


def usable_cores_and_memory(cgroups: Path = Path("/sys/fs/cgroup")) -> tuple[int, int]:
    """Returns the cores and the bytes of memory that we may use, which in a container are fewer than it can see."""
    cores, memory_bytes = len(os.sched_getaffinity(0)), os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    own = Path(Path("/proc/self/cgroup").read_text().splitlines()[-1].partition("::/")[2])
    for group in (own, *own.parents):
        with contextlib.suppress(OSError, ValueError):  # The limit is "max" where there is none.
            quota, period = map(int, (cgroups / group / "cpu.max").read_text().split())
            cores = min(cores, -(-quota // period))
        with contextlib.suppress(OSError, ValueError):
            memory_bytes = min(memory_bytes, int((cgroups / group / "memory.max").read_text()))
    return cores, memory_bytes


if __name__ == "__main__":
    if sys.argv[1:] == ["install"]:
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda work: work(), (install, install_from_conda)))
    else:
        print(*jobs(*usable_cores_and_memory()))
