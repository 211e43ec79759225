"""Tells whether a stranger controls a path, and could act as this user through it.

A name in a *public* directory, such as /tmp or /scratch, goes to whoever asks first, so its owner matters. Elsewhere
the directory's owner has chosen who may write, which is how a colleague's home or a group's project folder is shared:

    /scratch/run          refused if /scratch is public and `run` is another user's, be it a directory or a link
    /data/me/run          refused if /data has mode 777, since without the sticky bit anyone can replace `me`
    /projects/lab/run     accepted whoever owns it, if only the group may write to /projects/lab

The job's folder, the secret, the run directory, etcd's directory, the compile cache and the files that a command is
given to read are all held to this.

A pod's volumes are the exception. Kubernetes opens them to every user because it does not know which one the container
runs as, and who may mount them is decided by the cluster, not by their modes.
"""

import contextlib
import errno
import grp
import math
import os
import pwd
import stat
from pathlib import Path

from meshcut.errors import BadInput, MeshcutError
from meshcut.storage.kinds import Medium, medium_of

# It opens colleagues' files in public directories. It is empty by default because their
# owner could run code as the user. Name only those who may (journal/bugs/run_adopts_a_strangers_directory.md).
TRUSTED_VARIABLE = "MESHCUT_TRUSTED_USERS"
"""Names those whose files are as good as the user's own, as in "alice,@lab". "*" is for a disk that has no modes."""

_POD_VARIABLE = "KUBERNETES_SERVICE_HOST"
"""A kubelet sets this in every container."""
_MOST_LINKS = 40
_UNMAPPED_UID = 65534
"""The owner that NFS and user namespaces show for everyone whom they cannot name."""


class _Exposed(Exception):
    """Says how a stranger controls a path."""


def exposure(path: str | Path, may_be_missing: bool = False) -> str | None:
    """Returns how a stranger controls the path, and what to do about it, or None if none does.

    It follows the path as the kernel would. A name that is missing from a public directory is anybody's, unless the
    caller has yet to create it.
    """
    if "*" in _trusted_names():
        return None
    with contextlib.suppress(OSError):
        try:
            end = _follow(path, math.inf if may_be_missing else 0)
        except _Exposed as problem:
            return str(problem)
        if end.stat().st_mode & stat.S_IWOTH and is_public(end) and (end.is_dir() or end.is_file()):
            return f"every user may write to {end}. {_how_to_close(end)}"
    return None


def belongs_to_a_stranger(path: str | Path) -> bool:
    """Returns whether any part of a path is another user's. This stricter test is for a path that a stranger chose."""
    try:
        return not all(is_trusted(part.lstat().st_uid) for part in (Path(path), *Path(path).parents))
    except OSError:
        return True


def is_open_to_strangers(directory: str | Path) -> bool:
    """Returns whether a stranger could choose what a new name in the directory leads to."""
    return bool(exposure(Path(directory, ".no such name")))


def is_trusted(uid: int) -> bool:
    """Returns whether a user is no stranger. Whoever owns this very file can already run code as this user."""
    if uid in (0, os.geteuid()) or uid == os.stat(__file__).st_uid != _UNMAPPED_UID:
        return True
    names = {"*", str(uid), _name_of(uid)}
    with contextlib.suppress(KeyError):
        user = pwd.getpwuid(uid)
        for group in os.getgrouplist(user.pw_name, user.pw_gid):
            with contextlib.suppress(KeyError):
                names.add(f"@{grp.getgrgid(group).gr_name}")
    return not names.isdisjoint(_trusted_names())


def may_write_to(directory: Path, uid: int) -> bool:
    """Returns whether a user is trusted, owns the directory, or is in a group that may write to it."""
    with contextlib.suppress(OSError, KeyError):
        if (found := directory.stat()).st_uid == uid:
            return True
        user = pwd.getpwuid(uid)
        if found.st_mode & stat.S_IWGRP and found.st_gid in os.getgrouplist(user.pw_name, user.pw_gid):
            return True
    return is_trusted(uid)


def is_pods_secret(path: str | Path) -> bool:
    """Returns whether a file is in one of this pod's secret volumes, which are in memory and mounted read-only."""
    return _POD_VARIABLE in os.environ and medium_of(path) is Medium.MEMORY and _is_read_only(path)


def refuse_if_exposed(path: str | Path, may_be_missing: bool = False) -> None:
    """Raises BadInput if a stranger controls the path."""
    if problem := exposure(path, may_be_missing):
        raise _refusal(path, problem)


def refuse_if_planted(path: str | Path) -> None:
    """Raises BadInput if a stranger controls a path that is to be read, and OSError if it is missing."""
    os.lstat(path)
    refuse_if_exposed(path)


def resolve_own_path(path: str | Path) -> Path:
    """Returns where a file that is to be replaced or created really is. It raises BadInput if a stranger has a say.

    The links that it follows are those that it checks. Between two looks, a stranger's could come and go.
    """
    try:
        if "*" not in _trusted_names():
            with contextlib.suppress(OSError):
                return _follow(path, most_missing=1)
    except _Exposed as problem:
        raise _refusal(path, str(problem)) from None
    return Path(os.path.realpath(path))


def make_own_directory(path: str | Path, mode: int = 0o775) -> None:
    """Creates a directory and its parents, none of them public. It raises BadInput if a stranger was there first."""
    for directory in (*reversed(Path(path).parents), Path(path)):
        if not directory.is_dir():
            refuse_if_exposed(path, may_be_missing=True)
            directory.mkdir(mode if directory == Path(path) else 0o775, exist_ok=True)
    refuse_if_exposed(path)


def write_own_file(path: str | Path, data: bytes) -> None:
    """Creates or overwrites a file that the user has named. It raises BadInput if a stranger was there first."""
    is_new = not os.path.lexists(path)
    refuse_if_exposed(path, may_be_missing=is_new)
    try:
        with open(path, "xb" if is_new else "wb", opener=_keeping_content) as file:
            if is_regular := stat.S_ISREG(os.fstat(file.fileno()).st_mode):
                _make_room(file.fileno(), len(data), Path(path) if is_new else None)
            file.write(data)
            if is_regular:
                file.truncate()
    except OSError as error:
        kind = MeshcutError if error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EIO) else BadInput
        raise kind(f"Cannot write {path}: {error.strerror}. Choose another place.") from None


def _keeping_content(path: str | Path, flags: int) -> int:
    return os.open(path, flags & ~os.O_TRUNC, 0o666)


def _make_room(file: int, size: int, new: Path | None) -> None:
    """Lengthens a file to this size. If the disk refuses, the file stays as it was, or goes if it is `new`."""
    before = os.fstat(file).st_size
    try:
        if size > before:
            os.posix_fallocate(file, before, size - before)
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
            new.unlink() if new else os.ftruncate(file, before)
            raise


def no_follow(path: str | Path, flags: int) -> int:
    """Is an `opener` for `open` that fails if the file is a symbolic link."""
    return os.open(path, flags | os.O_NOFOLLOW, 0o666)


def _refusal(path: str | Path, problem: str) -> BadInput:
    return BadInput(f"Another user could act as you through {path}: {problem}")


def _how_to_close(path: Path) -> str:
    return (
        f"Choose another place, or have its owner run: chmod o-w {path}\n"
        f"If you trust everyone who can reach it, set {TRUSTED_VARIABLE}='*' on every machine."
    )


def _follow(path: str | Path, most_missing: float) -> Path:
    """Returns where a path leads, or raises _Exposed. Only this many of its last names may be free for the taking."""
    rest, here, links = list(Path(path).absolute().parts[1:]), Path("/"), 0
    while rest and links <= _MOST_LINKS:
        if (name := rest.pop(0)) == "..":
            here = here.parent
            continue
        is_open = is_public(here)
        if is_open and not here.stat().st_mode & stat.S_ISVTX:
            raise _Exposed(f"every user may replace what is in {here}. {_how_to_close(here)}")
        try:
            found = (here / name).lstat()
        except FileNotFoundError:
            if is_open and len(rest) >= most_missing:
                raise _Exposed(f"any user could make {here / name}. Choose another place.") from None
            return here.joinpath(name, *rest)
        if is_open and not is_trusted(found.st_uid):
            owner = _name_of(found.st_uid)
            raise _Exposed(
                f"{here / name} belongs to {owner}, and any user could have made it. Choose another place or, if you "
                f"share it on purpose, set {TRUSTED_VARIABLE}={owner} on every machine."
            )
        if stat.S_ISLNK(found.st_mode):
            target = here / (here / name).readlink()
            rest, here, links = [*target.parts[1:], *rest], Path("/"), links + 1
        else:
            here /= name
    if links > _MOST_LINKS:
        raise OSError(errno.ELOOP, os.strerror(errno.ELOOP))
    return here


def is_public(path: Path) -> bool:
    """Returns whether users who do not trust each other can write to it. A group's sticky bit says that they do not."""
    mode = path.stat().st_mode
    if mode & stat.S_IWOTH and _is_pods_volume(path) and (not mode & stat.S_ISVTX or _is_read_only(path)):
        return False
    if mode & stat.S_ISVTX and mode & stat.S_IWGRP:
        may_enter = stat.S_IXGRP | stat.S_IXOTH
    elif mode & stat.S_IWOTH:
        may_enter = stat.S_IXOTH
    else:
        return False
    return all(parent.stat().st_mode & may_enter for parent in path.parents)


def _is_pods_volume(path: Path) -> bool:
    if _POD_VARIABLE not in os.environ:
        return False
    mount_points = (line.split(b" ")[4] for line in Path("/proc/self/mountinfo").read_bytes().splitlines())
    return os.fsencode(path).replace(b" ", rb"\040") in mount_points


def _is_read_only(path: str | Path) -> bool:
    return bool(os.statvfs(path).f_flag & os.ST_RDONLY)


def _trusted_names() -> list[str]:
    return os.environ.get(TRUSTED_VARIABLE, "").replace(",", " ").split()


def _name_of(uid: int) -> str:
    try:
        return pwd.getpwuid(uid).pw_name
    except KeyError:
        return str(uid)
