"""Says what kind of storage a path names, and refuses the kinds that would not keep what is saved there.

A rehearsal accepts storage that would not survive. That choice is kept in the environment, so that every process that a
command starts sees it too.
"""

import contextlib
import ctypes
import enum
import glob
import os
import re
from pathlib import Path

from meshcut.errors import BadInput

# It lets one host try out a cluster. It is off because a restart, or the loss of one disk,
# could then take every commit. Turn it on only for a run that may be lost (journal/failure-domains.md).
REHEARSAL_VARIABLE = "MESHCUT_REHEARSAL"
HOW_TO_REHEARSE = f"give --rehearsal, or set {REHEARSAL_VARIABLE}=1"
STORE_VARIABLES = {"s3": "AWS_", "gs": "GOOGLE_", "az": "AZURE_"}
"""The scheme of each kind of bucket, and the prefix of the variables that configure its client."""
BUCKET_CLIENT_BYTES = 32 << 20
"""What a bucket adds to a worker: the client's code and buffers, and one part of blocks that have to be copied."""
SLURM_SCRIPT = "job.sbatch"
HOSTS_NOTE = "hosts.json"
"""The file that `meshcut submit --hosts` leaves in the directory of a run that is kept on other machines."""

_URL = re.compile(r"[A-Za-z][A-Za-z0-9+.-]+:(/|$)")
"""One slash is enough, because `Path` turns s3://bucket into s3:/bucket."""
_STATFS_LONGS = 32
_OVERLAY = 0x794C7630
_LIBC = ctypes.CDLL(None)


class Medium(enum.Enum):
    """What a file system keeps its files on."""

    LOCAL_DISK = enum.auto()
    MEMORY = enum.auto()
    UNKNOWN = enum.auto()
    """A network's or a container's file system. Its files may be on any machine's disk."""


_MEDIA = {  # By the magic numbers of statfs(2).
    0x0000EF53: Medium.LOCAL_DISK,  # ext2, ext3 and ext4
    0x58465342: Medium.LOCAL_DISK,  # XFS
    0x9123683E: Medium.LOCAL_DISK,  # Btrfs
    0x2FC12FC1: Medium.LOCAL_DISK,  # ZFS
    0xF2F52010: Medium.LOCAL_DISK,  # F2FS
    0xCA451A4E: Medium.LOCAL_DISK,  # bcachefs
    0x01021994: Medium.MEMORY,  # tmpfs
    0x858458F6: Medium.MEMORY,  # ramfs
    0x958458F6: Medium.MEMORY,  # hugetlbfs
}


def is_rehearsal() -> bool:
    """Returns whether storage that would not survive is accepted."""
    return os.environ.get(REHEARSAL_VARIABLE) == "1"


def rehearse() -> None:
    """Accepts storage that would not survive, in this process and in those that it starts from now on."""
    os.environ[REHEARSAL_VARIABLE] = "1"


def bucket_url(path: str | os.PathLike[str]) -> str | None:
    """Returns a URL in its one spelling, such as "s3://lab/runs/7", or None for a path on a file system.

    It refuses a URL that is not a bucket's. A message never repeats one that may hold credentials.
    """
    if not _URL.match(text := os.fspath(path)):
        return None
    scheme, _, rest = text.partition(":")
    names = [name for name in rest.split("/") if name]
    if re.search(r"^/*[^/]*(@|:.*@)|\?.*(sig|token|key|credential)\w*=", rest, re.IGNORECASE):
        raise BadInput(f"That {scheme}:// URL holds credentials. Give them in the store's usual variables instead.")
    url = f"{scheme.lower()}://{'/'.join(names)}"
    if scheme.lower() not in STORE_VARIABLES:
        raise BadInput(
            f"{url} is a URL, and Meshcut knows only s3://, gs:// and az://. For a local folder of that name, give "
            "its absolute path."
        )
    if not (names and re.fullmatch(r"[\w.-]+", names[0], re.ASCII) and rest.isprintable()) or {".", ".."} & {*names}:
        raise BadInput(f"{url} is not the URL of a bucket. Write it as {scheme}://BUCKET/PATH, with no port or `..`.")
    return url


def locate(path: str | os.PathLike[str]) -> str:
    """Returns the URL or the absolute path, which means the same to a process in any directory."""
    return bucket_url(path) or os.path.abspath(path)


def refuse_url(path: str | os.PathLike[str]) -> None:
    """Raises BadInput for a URL, which would otherwise be taken for a local folder with a name such as `s3:`."""
    if url := bucket_url(path):
        raise BadInput(
            f"{url} is a URL, and this must be a path on a file system. For a local folder of that name, give its "
            "absolute path."
        )


def refuse_if_in_memory(*directories: str | Path) -> None:
    """Raises BadInput if a restart would empty any of these directories, which need not exist yet."""
    for directory in directories:
        if medium_of(directory) is Medium.MEMORY:
            raise BadInput(
                f"{directory} is in memory, so a restart would lose everything that is saved there. "
                f"Name a directory on a disk. For a trial, {HOW_TO_REHEARSE}."
            )


def refuse_if_on_hosts(run_dir: str | Path) -> None:
    """Raises BadInput if a directory stands for a run that is kept on other machines, which a new one would hide."""
    if os.path.exists(note := Path(run_dir, HOSTS_NOTE)) and not os.path.exists(Path(run_dir, "log")):
        raise BadInput(
            f"The run in {run_dir} is kept on the hosts that {note} names. "
            "Resume it with `meshcut submit --hosts`, or choose another --run-dir."
        )


def refuse_if_log_is_elsewhere(run_dir: str | Path) -> None:
    """Raises BadInput if a directory with no log stands for a submitted run, which would seem to have no commits."""
    if bucket_url(run_dir) or os.path.exists(Path(run_dir, "log")):
        return
    if os.path.exists(note := Path(run_dir, HOSTS_NOTE)):
        raise BadInput(
            f"The commits of {run_dir} are on the hosts that {note} names, where only `meshcut submit --hosts`, "
            "`status` and `export` reach them. Export the step that you need, and give that file to --init-from."
        )
    if script_names_etcd(run_dir):
        raise BadInput(f"The commit log of {run_dir} is in etcd. Give the --etcd flags that its {SLURM_SCRIPT} has.")


def script_names_etcd(run_dir: str | Path) -> bool:
    """Returns whether a run's batch script keeps the commit log in etcd."""
    with contextlib.suppress(OSError):
        return bool(re.search(rb" '?--etcd[ =]", Path(run_dir, SLURM_SCRIPT).read_bytes()))
    return False


def drive_of(path: str | Path) -> str:
    """Returns a name that all the guests of one kernel have for the file system of a path, or "" if it has none."""
    with contextlib.suppress(OSError):
        return f"{Path('/proc/sys/kernel/random/boot_id').read_text().strip()}:{_nearest(path).stat().st_dev}"
    return ""


def is_virtual_machine() -> bool:
    """Returns whether a hypervisor runs this kernel. Its disks may then be on the same drive as another guest's."""
    with contextlib.suppress(OSError):
        if re.search(r"^flags\s*:.* hypervisor\b", Path("/proc/cpuinfo").read_text(), re.MULTILINE):
            return True
    virtual_devices = "/sys/bus/virtio/devices/*", "/sys/bus/xen/devices/*", "/sys/bus/vmbus/devices/*"
    return any(map(glob.glob, virtual_devices))  # Only x86 has that flag.


def _nearest(path: str | Path) -> Path:
    place = Path(os.path.realpath(path))
    return next(each for each in (place, *place.parents) if os.path.exists(each))


def medium_of(path: str | Path) -> Medium:
    """Returns what a path is kept on, or would be if it were created."""
    place = _nearest(path)
    try:
        device = os.stat(place).st_dev
    except OSError:
        return Medium.UNKNOWN
    if re.fullmatch(r"z?ram\d+", Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve().name):
        return Medium.MEMORY
    return _MEDIA.get(_magic_of(place), Medium.UNKNOWN)


def may_be_remote(directory: str | Path) -> bool:
    """Returns whether what is written in a directory may cross a network. It is False for one that is not there."""
    return _magic_of(directory) not in (0, _OVERLAY, *_MEDIA)


def _magic_of(path: str | Path) -> int:
    fields = (ctypes.c_ulong * _STATFS_LONGS)()
    return 0 if _LIBC.statfs(os.fsencode(path), fields) else fields[0] & 0xFFFFFFFF
