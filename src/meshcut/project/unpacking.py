"""Puts a project's archive on this machine's disk, and clears away the copies that nobody uses any more.

A copy takes the first free place among those of its project. So its path is usually the same from one command to the
next, and caches that go by a file's path still hit. Each process that uses a copy holds a shared lock on its folder.
"""

import contextlib
import fcntl
import itertools
import json
import logging
import os
import shlex
import shutil
import site
import stat
import sys
import sysconfig
import tempfile
import time
from pathlib import Path

from meshcut.errors import MeshcutError
from meshcut.project.code import Entry, JobCode, Kind, digest_of
from meshcut.project.mirror import ABOUT_FILE, COPIES_FOLDER, Mirror, stamp_of
from meshcut.storage.kinds import cache_folder
from meshcut.storage.permissions import exposure
from meshcut.support.builds import PACKAGE

logger = logging.getLogger(__name__)

PLACE_VARIABLE = "MESHCUT_TMPDIR"
"""The folder for the copies. By default it is /tmp and not $TMPDIR, which has another name in each Slurm job."""
NOT_AS_SUBMITTED = "/this machine lacks the submitted text of"
"""The start of the target of a link that stands for a file which was left out, and differs here."""
_DRAFT, _KEPT = "draft-", "kept-"
_DRAFT_AGE_S = 600.0
_GIT = """#!/bin/sh
copy=${{0%/bin/git}}/files here=$(pwd -P) folder=.
[ "$1" = -C ] && folder=$2
case " $* " in *" clone "* | *" init "*) exec {git} "$@" ;; esac
case $({git} -C "$folder" rev-parse --absolute-git-dir 2>/dev/null) in "$copy"/*) exec {git} "$@" ;; esac
for word; do shift; set -- "$@" "${{word#"$copy"}}"; done
cd "${{here#"$copy"}}/" 2>/dev/null
exec {git} "$@"
"""


def unpack(code: JobCode) -> tuple[Mirror, int]:
    """Returns this machine's copy of an archive, and a descriptor that keeps the copy until it is closed."""
    try:
        copies = _folder_of_copies()
        clear_unused(copies)
        home = code.directory if os.path.isdir(code.directory) and not exposure(code.directory) else os.getcwd()
        stem = digest_of(os.fsencode(os.path.dirname(code.job_file)))[:8]
        for place in copies.glob(f"{stem}-*"):
            if held := hold(str(place), code.identity, home):
                return held
        return _publish(code, home, copies, stem)
    except OSError as error:
        raise MeshcutError(
            f"Cannot copy the job's project into {_temporary_folder()}: {error.strerror}. "
            f"Make room there, or set {PLACE_VARIABLE} to another folder."
        ) from None


def hold(place: str, identity: str | None = None, home: str | None = None) -> tuple[Mirror, int] | None:
    """Joins the users of the copy in a folder, if that has this identity and home, and no cleaner has thinned it."""
    with contextlib.ExitStack() as stack, contextlib.suppress(OSError, ValueError, TypeError):
        stack.callback(os.close, lock := _locked(place, fcntl.LOCK_SH))
        mirror = Mirror.at(place)
        if identity in (None, mirror.identity) and home in (None, mirror.home):
            written = mirror.all_written()
            missing = (name for name in mirror.stamps if not os.path.lexists(mirror.prefix + name))
            if all(not written.isdisjoint(map(str, (name, *Path(name).parents))) for name in missing):
                stack.pop_all()
                return mirror, lock
    return None


def clear_unused(copies: Path | None = None) -> None:
    """Deletes each copy that no process holds, once it has given back what was written there."""
    with contextlib.suppress(OSError):
        for place in (copies or _usual_folder()).iterdir() if copies or _is_private(_usual_folder()) else ():
            with contextlib.suppress(OSError):
                is_new_draft = place.name.startswith(_DRAFT) and place.stat().st_mtime > time.time() - _DRAFT_AGE_S
                if not is_new_draft and not place.name.startswith(_KEPT):
                    clear(str(place))


def clear(place: str) -> None:
    """Deletes one copy in that way. It raises OSError if a process holds the copy."""
    lock, (copies, name) = _locked(place, fcntl.LOCK_EX), os.path.split(place)
    try:
        try:
            if not name.startswith(_DRAFT):
                Mirror.at(place).give_back()
        except (OSError, ValueError, TypeError) as error:
            os.rename(place, kept := os.path.join(copies, f"{_KEPT}{os.urandom(4).hex()}"))
            logger.warning(
                "What a job has written beside its code could not be put back: %s. It is in %s.", error, kept
            )
        else:  # Under another name, no path in it can be taken for one that stands for an original (see writes.py).
            os.rename(place, draft := os.path.join(copies, f"{_DRAFT}{os.urandom(8).hex()}"))
            shutil.rmtree(draft, ignore_errors=True)
    finally:
        os.close(lock)


def _temporary_folder() -> str:
    is_fit = os.access("/tmp", os.W_OK) and not os.statvfs("/tmp").f_flag & os.ST_NOEXEC
    return os.environ.get(PLACE_VARIABLE) or ("/tmp" if is_fit else tempfile.gettempdir())


def _usual_folder() -> Path:
    return Path(os.path.realpath(_temporary_folder()), f"{COPIES_FOLDER}-{os.geteuid()}")


def _is_private(folder: Path) -> bool:
    found = folder.lstat()
    return stat.S_ISDIR(found.st_mode) and found.st_uid == os.geteuid() and not found.st_mode & 0o077


def _folder_of_copies() -> Path:
    """A stranger who takes the usual name first only makes it choose the next."""
    usual = _usual_folder()
    for folder in (usual.with_name(f"{usual.name}{f'.{number}' * bool(number)}") for number in itertools.count()):
        with contextlib.suppress(FileExistsError):
            folder.mkdir(0o700)
        if _is_private(folder):
            return folder
    raise AssertionError


def _locked(place: str, kind: int) -> int:
    lock = os.open(place, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(lock, kind | fcntl.LOCK_NB)
        if not os.path.samestat(os.fstat(lock), os.stat(place)):
            raise FileNotFoundError(place)
    except OSError:
        os.close(lock)
        raise
    return lock


def _publish(code: JobCode, home: str, copies: Path, stem: str) -> tuple[Mirror, int]:
    """Writes a copy as a draft, and gives it a place. If another process was faster, it joins that one's."""
    draft = tempfile.mkdtemp(prefix=_DRAFT, dir=copies)
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, draft, ignore_errors=True)
        stack.callback(os.close, lock := _locked(draft, fcntl.LOCK_SH))
        _write_files(code, home, draft)
        _write_python(Path(draft, "python"))
        _write_git(Path(draft, "bin"))
        for place in (str(copies / f"{stem}-{number}") for number in itertools.count()):
            try:
                os.rename(draft, place)
            except OSError:
                if not os.path.isdir(draft):
                    raise
                if held := hold(place, code.identity, home):
                    return held
            else:
                stack.pop_all()
                return Mirror.at(place), lock
    raise AssertionError


def _write_files(code: JobCode, home: str, place: str) -> None:
    entries = {entry.path: entry for entry in code.entries}
    folders = {path: os.fsdecode(each.content).split("/") for path, each in entries.items() if each.kind is Kind.FOLDER}
    lists = list(code.cut), code.modules, list(code.search_path), list(code.outside)
    mirror = Mirror(place, code.identity, code.frozen_at, code.directory, home, _ledger(code), folders, {}, *lists)
    parents = {os.path.dirname(path) for path in entries} | {code.directory}
    passages = {str(above) for path in parents for above in (path, *Path(path).parents)}.difference(folders)
    for folder in sorted({*folders, *passages}):
        os.mkdir(mirror.prefix + folder)
    for path, entry in entries.items():
        if entry.kind is not Kind.FOLDER and path not in passages:
            _write_entry(mirror, entry)
    for folder in passages:
        with contextlib.suppress(OSError):
            for name in os.listdir(mirror.here(folder)):
                with contextlib.suppress(FileExistsError):
                    os.symlink(mirror.here(path := os.path.join(folder, name)), mirror.prefix + path)
    for path in sorted({*code.written, *mirror.all_written()}):
        if os.path.realpath(parent := os.path.dirname(mirror.prefix + path)) == parent and os.path.isdir(parent):
            (mirror.link if os.path.lexists(mirror.here(path)) else mirror.drop)(mirror.prefix + path)
            mirror.stamps.pop(path, None)
    about = {name: value for name, value in vars(mirror).items() if name not in ("place", "written")}
    Path(place, ABOUT_FILE).write_text(json.dumps(about))


def _write_entry(mirror: Mirror, entry: Entry) -> None:
    inner, outer = mirror.prefix + entry.path, mirror.here(entry.path)
    if entry.kind is Kind.DATA:
        return os.symlink(outer, inner)
    text = _own_text(outer, entry.content.decode()) if entry.kind is Kind.LEFT_OUT else entry.content
    if entry.kind is Kind.LINK:
        os.symlink(os.path.relpath(os.fsdecode(entry.content), os.path.dirname(entry.path)), inner)
    elif text is None:
        os.symlink(NOT_AS_SUBMITTED + entry.path, inner)
    else:
        with open(os.open(inner, os.O_WRONLY | os.O_CREAT | os.O_EXCL, entry.mode & 0o755 | 0o400), "wb") as file:
            file.write(text)
        os.utime(inner, ns=(time.time_ns(), entry.modified_ns))
    mirror.stamps[entry.path] = stamp_of(os.lstat(inner))


def _own_text(path: str, digest: str) -> bytes | None:
    with contextlib.suppress(OSError):
        if digest_of(text := Path(path).read_bytes()) == digest:
            return text
    return None


def _ledger(code: JobCode) -> str:
    with contextlib.suppress(OSError):
        ledger = cache_folder("written").absolute() / digest_of(os.fsencode(f"{code.job_file} {code.frozen_at}"))
        if not exposure(ledger, may_be_missing=True):
            return str(ledger)
    return os.devnull


def _write_git(folder: Path) -> None:
    """Has `git` look at the user's own checkout. In the copy, it would take every link for a change.

    A repository that the job makes for itself is in the copy, and is left there.
    """
    folder.mkdir()
    if git := shutil.which("git"):
        (folder / "git").write_text(_GIT.format(git=shlex.quote(git)))
        (folder / "git").chmod(0o700)


def _write_python(folder: Path) -> None:
    """Makes a virtual environment that has this one's packages, and whose Python enters the copy as it starts."""
    base = os.path.realpath(sys.executable)
    packages = Path(sysconfig.get_path("purelib", "venv", {"base": str(folder)}))
    packages.mkdir(parents=True)
    (folder / "bin").mkdir()
    for name in ("python", "python3", f"python3.{sys.version_info.minor}"):
        (folder / "bin" / name).symlink_to(base)
    (folder / "pyvenv.cfg").write_text(f"home = {os.path.dirname(base)}\ninclude-system-site-packages = false\n")
    own = [*[site.getusersitepackages()] * bool(site.ENABLE_USER_SITE), *site.getsitepackages()]
    sites = dict.fromkeys([*own, *(each for each in sys.path if each.endswith(("site-packages", "dist-packages")))])
    lines = [f"import site; site.addsitedir({each!a})" for each in sites if COPIES_FOLDER not in each]
    lines += [f"import sys; sys.path.append({str(PACKAGE.parent)!a})"]
    lines += ["import meshcut.project.entering as entering; entering.enter_as_started()"]
    (packages / "project.pth").write_text("\n".join(lines))
