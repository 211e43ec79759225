"""`meshcut etcd`, and the options with which other commands reach etcd."""

import ctypes
import signal
import subprocess
import time
from pathlib import Path
from typing import Annotated

import typer

from meshcut.checkpoint import Etcd, default_etcd_name
from meshcut.checkpoint.etcd_members import Members, make_certificates
from meshcut.errors import BadInput, MeshcutError
from meshcut.rpc import LOOPBACK, Address

MOST_FAILURES_IN_A_ROW = 5
STEADY_S = 30.0
"""A member that fails after running for this long starts a new row."""

_FAILED = "etcd has failed, for the reason above. If its ports are taken, choose other --members."
_PANEL = "Machines with only local disks"
_PR_SET_PDEATHSIG = 1

EtcdEndpoints = Annotated[
    str, typer.Option("--etcd", metavar="URL,...", help="Keep the commit log in this etcd.", rich_help_panel=_PANEL)
]
EtcdName = Annotated[
    str,
    typer.Option(
        "--etcd-name", help="The run's name in etcd. By default from your uid and DIR's path.", rich_help_panel=_PANEL
    ),
]
EtcdTls = Annotated[
    Path | None,
    typer.Option("--etcd-tls", help="A directory with ca.pem, cert.pem and key.pem.", rich_help_panel=_PANEL),
]


def etcd_settings(run_dir: Path, endpoints: str, name: str, tls_dir: Path | None) -> Etcd | None:
    if not endpoints:
        return None
    return Etcd.of(endpoints.split(","), name or default_etcd_name(run_dir), tls_dir)


def etcd(
    data_dir: Annotated[Path, typer.Argument(help="Where etcd keeps its data on this machine.")],
    members: Annotated[
        str, typer.Option(metavar="HOST:PORT,...", help="Every member. Each also uses the next port up.")
    ] = "127.0.0.1:23790,127.0.0.1:23792,127.0.0.1:23794",
    me: Annotated[str, typer.Option(metavar="HOST:PORT", help="The member to run. By default all of them.")] = "",
    new: Annotated[bool, typer.Option("--new", help="Found the cluster. Only for a member's first start.")] = False,
    tls: Annotated[Path | None, typer.Option(help="A directory with ca.pem, cert.pem and key.pem.")] = None,
    make_tls: Annotated[bool, typer.Option("--make-tls", help="Only create the --tls directory.")] = False,
) -> None:
    """Run etcd for the commit log: a trial cluster on this machine, or one member of a real one."""
    cluster = Members(tuple(map(Address.parse, members.split(","))), tls)
    if make_tls:
        if tls is None:
            raise BadInput("--make-tls needs a place for the certificates. Name a new directory with --tls.")
        make_certificates(tls, [address.host for address in cluster.addresses])
        typer.echo(f"Copy {tls} to every machine of the job, and keep it private.")
        return
    if me and Address.parse(me) not in cluster.addresses:
        raise BadInput(f"--me {me} is not among --members {members}. Write it as it is there.")
    typer.echo(f"Train with: --etcd {','.join(cluster.endpoints)}{f' --etcd-tls {tls}' if tls else ''}")
    if tls is None and any(address.host not in (LOOPBACK, "localhost") for address in cluster.addresses):
        typer.echo("Without --tls, anyone who can reach these ports can rewrite the commit log.", err=True)
    if me:
        _keep_member(cluster, Address.parse(me), data_dir, new)
    elif not _run_all([cluster.command(member, data_dir / str(member.port)) for member in cluster.addresses]):
        raise MeshcutError(_FAILED)


def _keep_member(cluster: Members, me: Address, data_dir: Path, new: bool) -> None:
    """etcd ends without an error only on finding that it is no longer a member.

    It fails if its disk is old and a leader, just woken, remembers more of it. That leader soon steps down.
    """
    failures = 0
    while failures < MOST_FAILURES_IN_A_ROW:
        command, began_at = cluster.prepare(me, data_dir, new, typer.echo), time.monotonic()
        if _run_all([command]):
            cluster.distrust(data_dir)
        else:
            failures = 1 if time.monotonic() - began_at > STEADY_S else failures + 1
            typer.echo("etcd has failed, and is started again.", err=True)
            time.sleep(1)
        new = new and not (data_dir / "member").exists()
    raise MeshcutError(_FAILED)


def _run_all(commands: list[list[str]]) -> bool:
    """Returns whether all ended without an error."""

    def end_with_parent() -> None:
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)

    running = [subprocess.Popen(command, preexec_fn=end_with_parent) for command in commands]
    return not any([member.wait() for member in running])
