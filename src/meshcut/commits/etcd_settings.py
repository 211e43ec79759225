"""Where a run's commit log is in etcd. This module needs none of the `etcd` extra's libraries."""

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path
from typing import cast

import msgspec

from meshcut.commits.disk import Disk, publish, read_whole
from meshcut.commits.failures import Damaged, LogUnavailable
from meshcut.errors import BadInput
from meshcut.rpc import Secret
from meshcut.rpc.trust import trusts_network
from meshcut.storage.kinds import bucket_url
from meshcut.storage.permissions import refuse_if_exposed

TLS_FILE_NAMES = ("ca.pem", "cert.pem", "key.pem")

_ETCD_FILE = "etcd.json"


class Etcd(msgspec.Struct, frozen=True, omit_defaults=True):
    """The address and credentials of an etcd cluster, and the name of one run's commit log in it."""

    endpoints: tuple[str, ...]
    """The URL of every member, such as "https://host1:2379"."""
    name: str
    """The name that tells this run's log from the others in the cluster."""
    ca_file: str | None = None
    cert_file: str | None = None
    key_file: str | None = None
    secret_file: str | None = None
    """The secret from which those three follow, for a cluster that `meshcut etcd` runs."""

    @staticmethod
    def of(endpoints: Iterable[str], name: str, credentials: Path | None = None) -> "Etcd":
        """Returns settings whose `credentials` are a secret file, or a directory with ca.pem, cert.pem and key.pem."""
        if credentials is None:
            return Etcd(tuple(endpoints), name)
        if not os.path.isdir(credentials):
            return Etcd(tuple(endpoints), name, secret_file=str(credentials.absolute()))
        refuse_if_exposed(credentials)
        files = [credentials.absolute() / file for file in TLS_FILE_NAMES]
        if not os.path.exists(files[0]):
            raise BadInput(f"There is no {files[0]}. Put there the certificate of etcd's authority.")
        return Etcd(tuple(endpoints), name, *(str(file) if file.exists() else None for file in files))

    @staticmethod
    def of_flags(endpoints: str, name: str, credentials: Path | None, secret_file: Path | None) -> "Etcd":
        """Returns the settings that --etcd, --etcd-name, --etcd-tls and --secret-file give.

        Without --etcd-tls the job's secret serves for etcd too, unless the endpoints ask for no TLS.
        """
        is_plain = "http://" in endpoints or ("https://" not in endpoints and trusts_network())
        return Etcd.of(endpoints.split(","), name, credentials or (None if is_plain else secret_file))

    @property
    def arguments(self) -> list[str]:
        """The arguments with which a command reaches this cluster."""
        credentials = self.secret_file or (self.ca_file and os.path.dirname(self.ca_file))
        return ["--etcd", ",".join(self.endpoints), *(["--etcd-tls", credentials] if credentials else [])]

    @property
    def flags(self) -> str:
        """The same, for a message."""
        return " ".join(self.arguments)


def default_etcd_name(run_dir: str | Path) -> str:
    """Returns the name of a directory's log in etcd: the one that it remembers, or one made from its user and path."""
    return remembered_name(run_dir) or f"{os.getuid()}-{os.path.abspath(run_dir)}"


def name_among_coordinators(run_dir: str | Path, secret: Secret) -> str:
    """Returns the default name for a run that has standby coordinators, which must all arrive at the same one.

    Their run directories may have different paths, so the name holds only the last part of the path, and a fingerprint
    of the job's secret. Two runs can agree in both, which `check_name` finds.
    """
    last_part = os.path.basename(os.path.abspath(run_dir))
    return remembered_name(run_dir) or f"{os.getuid()}-{last_part}-{secret.derive('name in etcd')[:6].hex()}"


def remembered_name(run_dir: str | Path) -> str | None:
    """Returns the name that the directory remembers. Damaged settings are ignored, since --etcd is their remedy."""
    with contextlib.suppress(Damaged):
        if remembered := remembered_etcd(run_dir):
            return remembered.name
    return None


def remember_etcd(run_dir: str | Path, etcd: Etcd, run_id: str = "") -> None:
    """Stores the settings in the run directory, so that later commands need no --etcd flags, and the run's id."""
    disk = Disk()
    disk.make_directory(Path(run_dir))
    settings = {**msgspec.to_builtins(etcd), **_place_of(run_dir), "run": run_id or remembered_run(run_dir, etcd.name)}
    publish(disk, Path(run_dir) / _ETCD_FILE, [msgspec.json.encode(settings), b"\n"], replace=True)


class _Whose(msgspec.Struct):
    name: str
    run: str = ""


def remembered_run(run_dir: str | Path, name: str) -> str:
    """Returns the id of the run that the directory knows by this name in etcd, or "" if it knows none."""
    with contextlib.suppress(OSError, ValueError, msgspec.DecodeError, RecursionError):
        whose = msgspec.json.decode(read_whole(Disk(), Path(run_dir) / _ETCD_FILE), type=_Whose)
        return whose.run if whose.name == name else ""
    return ""


def copied_from(run_dir: str | Path) -> str | None:
    """Returns where this directory's settings were written, if that was another directory.

    One that was restored in place keeps its path. One that was renamed keeps its inode and its file system, and has
    left its old path. A clone of a whole disk keeps those two as well.
    """
    with contextlib.suppress(OSError, ValueError, KeyError, TypeError):
        written = msgspec.json.decode(read_whole(Disk(), Path(run_dir) / _ETCD_FILE))
        place, original = _place_of(run_dir), cast(str, written["directory"])
        is_still_there = os.path.exists(Path(original, _ETCD_FILE)) and not os.path.samefile(original, run_dir)
        is_other_inode = any(written.get(key, place[key]) != place[key] for key in ("inode", "file_system"))
        if original != place["directory"] and (is_other_inode or is_still_there):
            return original
    return None


def _place_of(run_dir: str | Path) -> dict[str, str | int]:
    path = os.fsencode(os.path.abspath(run_dir)).decode(errors="replace")
    return {"directory": path, "inode": os.stat(run_dir).st_ino, "file_system": str(os.statvfs(run_dir).f_fsid)}


def _without_lost_secret(etcd: Etcd, run_dir: str | Path) -> Etcd:
    """A launcher's secret is in the memory of a process. Once that has ended, its path may be any file or pipe."""
    path = etcd.secret_file or ""
    if path.startswith("/proc/") and not os.path.realpath(path).startswith("/memfd:secret"):
        return msgspec.structs.replace(etcd, secret_file=os.path.abspath(Path(run_dir, "secret")))
    return etcd


def remembered_etcd(run_dir: str | Path) -> Etcd | None:
    """Returns the settings that `remember_etcd` stored, or None if there are none."""
    if bucket_url(run_dir):
        return None
    path = Path(run_dir) / _ETCD_FILE
    try:
        return _without_lost_secret(msgspec.json.decode(read_whole(Disk(), path), type=Etcd), run_dir)
    except (FileNotFoundError, NotADirectoryError):
        return None
    except OSError as error:
        raise LogUnavailable(f"Cannot read {path}: {error.strerror}. Try again, or give --etcd.") from None
    except (ValueError, msgspec.DecodeError, RecursionError) as error:
        raise Damaged(f"Cannot read {path}: {error}. Say where the log is with --etcd.") from None
