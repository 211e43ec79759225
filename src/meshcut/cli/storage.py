"""The commands with which a user creates a run's storage: `meshcut init` and `meshcut restore`."""

import contextlib
from pathlib import Path
from typing import Annotated

import typer

from meshcut import commits, rpc
from meshcut.cli.etcd import EtcdEndpoints, EtcdName, EtcdTls, Servers, etcd_settings, parse_servers
from meshcut.commits.replication.survivors import Survivors
from meshcut.commits.storages.directories import LocalDisks
from meshcut.deploy.mandate import create_run
from meshcut.deploy.roles import say
from meshcut.errors import BadInput
from meshcut.storage.kinds import locate, refuse_if_on_hosts
from meshcut.storage.permissions import refuse_if_exposed


def init(run_dir: Annotated[str, typer.Argument(metavar="DIR", help="The run's directory or URL.")]) -> None:
    """Create an empty run, for a job that is submitted from a machine which does not have its storage."""
    refuse_if_on_hosts(run_dir := locate(run_dir))
    typer.echo(f"{run_dir} holds the run {create_run(commits.find_storage(run_dir))}.")


def restore(
    run_dir: Annotated[Path, typer.Argument(metavar="DIR", help="The run's directory on this machine's disk.")],
    secret_file: Annotated[Path, typer.Option(help="The job's secret.")],
    servers: Servers = "",
    step: Annotated[
        int | None, typer.Option(help="The last step of the copies, to do without machines that may have a later one.")
    ] = None,
    etcd: EtcdEndpoints = "",
    etcd_name: EtcdName = "",
    etcd_tls: EtcdTls = None,
) -> None:
    """Put a commit log that etcd has lost back into it, from the copies on the machines that are left."""
    refuse_if_exposed(run_dir)
    storage = commits.storage_of(locate(run_dir), etcd_settings(run_dir, etcd, etcd_name, etcd_tls, secret_file))
    if not isinstance(storage, LocalDisks) or not storage.shards().labels():
        raise BadInput(f"{run_dir} holds no run on local disks. Name the directory of a machine that worked for one.")
    storage.refuse_if_live()
    survivors = Survivors(storage, rpc.Secret.read(secret_file), parse_servers(servers))
    with storage.awaited(say), contextlib.closing(survivors):
        copied = survivors.open_log()
        if not servers and step is None and copied.last_placement and len(copied.last_placement.machines) > 1:
            raise BadInput(
                "This disk may be behind the others. Run `meshcut serve` on every machine that is left, spares "
                "included, and list their addresses in --from."
            )
        if survivors.is_in_etcd(copied):
            typer.echo("etcd has the whole commit log. Nothing was changed.")
            return
        if step is not None and step != (last := copied.latest.step if copied.latest else 0):
            raise BadInput(f"The copies end with step {last}. Give --step {last}. To go back, then use --from-step.")
        try:
            latest = survivors.restore(step).latest
        except commits.Unreachable as error:
            advice = " Serve their disks too, or name the step with --step." * bool(survivors.doubt(copied))
            raise commits.Unreachable(f"{error}{advice}") from None
    storage.remember()
    typer.echo(f"The commit log is back, with {f'step {latest.step}' if latest else 'no commit'}. Resume as usual.")
