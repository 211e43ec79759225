"""The command `meshcut etcd`, and the options with which the other commands reach etcd."""

from pathlib import Path
from typing import Annotated

import typer

from meshcut.checkpoint import Etcd, default_etcd_name, name_among_coordinators
from meshcut.errors import BadInput
from meshcut.rpc import LOOPBACK, Address, Secret

_PANEL = "Machines with only local disks"

EtcdEndpoints = Annotated[
    str, typer.Option("--etcd", metavar="URL,...", help="Keep the commit log in this etcd.", rich_help_panel=_PANEL)
]
EtcdName = Annotated[
    str,
    typer.Option("--etcd-name", help="The run's name in etcd. By default it is made from DIR.", rich_help_panel=_PANEL),
]
EtcdTls = Annotated[
    Path | None,
    typer.Option("--etcd-tls", help="A directory with ca.pem, cert.pem and key.pem.", rich_help_panel=_PANEL),
]


def etcd_settings(run_dir: Path, endpoints: str, name: str, tls_dir: Path | None) -> Etcd | None:
    """Returns the settings that the three --etcd options give, or None if --etcd was left out."""
    if not endpoints:
        return None
    return Etcd.of(endpoints.split(","), name or default_etcd_name(run_dir), tls_dir)


def etcd_settings_with_standbys(
    run_dir: Path, endpoints: str, name: str, tls_dir: Path | None, secret_file: Path
) -> Etcd | None:
    """Does the same for one of several coordinators, whose default name must not depend on its own path."""
    settings = etcd_settings(run_dir, endpoints, name, tls_dir)
    if settings is None or name:
        return settings
    name = name_among_coordinators(run_dir, Secret.read_or_create(secret_file))
    return etcd_settings(run_dir, endpoints, name, tls_dir)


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
    from meshcut.checkpoint.etcd import supervisor  # These need the extra, and the options above do not.
    from meshcut.checkpoint.etcd.certificates import make_certificates
    from meshcut.checkpoint.etcd.members import Members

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
        supervisor.run_member(cluster, Address.parse(me), data_dir, new, typer.echo)
    else:
        supervisor.run_trial_cluster(cluster, data_dir, typer.echo)
