"""The commands with which a user creates a run's storage: `meshcut init` and `meshcut restore`."""

from pathlib import Path
from typing import Annotated

import typer

from meshcut import commits, rpc
from meshcut.cli.etcd import EtcdEndpoints, EtcdName, EtcdTls, Servers, etcd_settings, parse_servers
from meshcut.commits.latest import find_latest
from meshcut.commits.replication import passed_over, restoration
from meshcut.commits.replication.receipts import find_receipt
from meshcut.commits.replication.survivors import LIST_THEM, Survivors
from meshcut.commits.storages.directories import LocalDisks
from meshcut.deploy.mandate import create_run
from meshcut.deploy.roles import say
from meshcut.errors import BadInput, MeshcutError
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
    secret, listed = rpc.Secret.read(secret_file), parse_servers(servers)
    with storage.awaited(say), find_latest(storage, secret, listed) as (log, loss, _, survivors):
        assert survivors
        if log and not loss and restoration.is_whole(log):
            if step is None and (silence := survivors.silence()):
                raise commits.Unreachable(
                    f"{silence} So etcd's log may not be the latest. Start `meshcut serve` there."
                )
            news = "etcd has the whole commit log. Nothing was changed there."
        else:
            news = _restore(storage, survivors, step)
    try:
        storage.remember()
    except OSError as error:
        raise MeshcutError(
            f"{news}\nBut {run_dir} cannot note where that is: {error.strerror}. Mend that, and run this again."
        ) from None
    typer.echo(news)


def _restore(storage: LocalDisks, survivors: Survivors, step: int | None) -> str:
    copied = survivors.open_log()
    if not copied.extent.length and (receipt := find_receipt(storage.shards(), storage.etcd.name, None)):
        raise commits.Unreachable(
            f"0.2.0 kept no copies of the log, but has left a receipt of step {receipt.step} here. Export that, or go "
            f"on from it with a new --run-dir and --fork-from {storage.run_dir}@{receipt.step}."
        )
    if not survivors.servers and step is None and copied.extent.length and (doubt := survivors.doubt(copied)):
        raise BadInput(f"{doubt} {LIST_THEM}")
    if copied.extent.length and step not in (None, last := latest.step if (latest := copied.retained.latest) else 0):
        raise BadInput(f"The copies end with step {last}. Give --step {last}. To go back, then use --from-step.")
    try:
        log = restoration.restore(storage, survivors, step)
    except commits.Unreachable as error:
        is_in_doubt = step is None and copied.extent.length and survivors.doubt(copied)
        advice = " Serve their disks too, or name the step with --step." * bool(is_in_doubt)
        advice = f" {passed_over.advice('--step')}" if survivors.find_passed_over(copied) else advice
        raise commits.Unreachable(f"{error}{advice}") from None
    return f"The commit log is back, {restoration.describe_restored(log)}. Resume as usual."
