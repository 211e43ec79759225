"""The commands `meshcut export`, which writes a commit as whole arrays, and `meshcut serve`, which it can read from."""

import asyncio
import contextlib
import errno
import socket
import time
import warnings
from pathlib import Path
from typing import Annotated

import typer

from meshcut import commits, rpc
from meshcut.api import exporting
from meshcut.cli.etcd import EtcdEndpoints, EtcdName, EtcdTls, etcd_settings
from meshcut.cli.options import exit_by_exception_on_signals
from meshcut.commits.disk import CopyingDisk
from meshcut.commits.replication.noted_address import remembered_address
from meshcut.errors import BadInput
from meshcut.rpc.tcp import listen_on_first
from meshcut.storage.permissions import refuse_if_exposed

PORT_PATIENCE_S = 70.0
"""Linux keeps the port of a closed connection for a minute."""


def export(
    run_dir: Annotated[str, typer.Argument(metavar="DIR", help="The run directory. The run may still be going.")],
    out: Annotated[str, typer.Argument(help="The file to write, or with --orbax or --huggingface the folder.")],
    step: Annotated[int | None, typer.Option(help="A step that is still kept. By default the latest.")] = None,
    orbax: Annotated[bool, typer.Option("--orbax", help="Write an Orbax checkpoint, not safetensors.")] = False,
    huggingface: Annotated[
        bool, typer.Option("--huggingface", help="Write a PyTorch job's model as a folder for from_pretrained.")
    ] = False,
    unproved: Annotated[
        bool, typer.Option("--unproved", help="Write that folder even if it would open as another model.")
    ] = False,
    dtype: Annotated[str | None, typer.Option(metavar="NAME", help="Round floats to this, such as bfloat16.")] = None,
    only: Annotated[list[str] | None, typer.Option(metavar="REGEX", help="Write only the leaves that match.")] = None,
    rename: Annotated[list[str] | None, typer.Option(metavar="REGEX=TEXT", help="Change the leaves' names.")] = None,
    secret_file: Annotated[Path | None, typer.Option(help="The job's secret, for a run on local disks.")] = None,
    servers: Annotated[
        str, typer.Option("--from", metavar="HOST:PORT,...", help="Where `meshcut serve --listen` runs, if anywhere.")
    ] = "",
    etcd: EtcdEndpoints = "",
    etcd_name: EtcdName = "",
    etcd_tls: EtcdTls = None,
) -> None:
    """Write a committed step as whole arrays, by leaf name."""
    exit_by_exception_on_signals()
    warnings.formatwarning = lambda message, *_, **__: f"warning: {message}\n"
    exported_step = exporting.export(
        run_dir,
        out,
        step,
        orbax=orbax,
        huggingface=huggingface,
        unproved=unproved,
        dtype=dtype,
        only=only or (),
        rename=rename or (),
        etcd=etcd_settings(run_dir, etcd, etcd_name, etcd_tls, secret_file),
        secret=rpc.Secret.read(secret_file) if secret_file else None,
        servers=[rpc.Address.parse(server) for server in servers.split(",") if server],
    )
    typer.echo(f"Exported step {exported_step} to {out}.")


def serve(
    run_dir: Annotated[Path, typer.Argument(metavar="DIR", help="This machine's run directory.")],
    secret_file: Annotated[Path, typer.Option(help="The job's secret.")],
    listen: Annotated[str, typer.Option(metavar="HOST:PORT", help="By default, where its agent listened.")] = "",
) -> None:
    """Offer this machine's shards to `meshcut export`, after a run on local disks has ended."""
    if not run_dir.is_dir():
        raise BadInput(f"There is no directory {run_dir}. Name the one that this machine's agent used.")
    refuse_if_exposed(run_dir)
    secret, address = rpc.Secret.read(secret_file), rpc.Address.parse(listen) if listen else remembered_address(run_dir)
    if not listen:
        _await_port(address)

    async def serve_forever() -> None:
        shards = commits.Shards(run_dir, CopyingDisk())
        service = await commits.CopyService.start(shards, secret, socket.gethostname(), address)
        with contextlib.closing(service):
            typer.echo(f"Serving {run_dir} on {service.address}")
            await asyncio.Event().wait()

    asyncio.run(serve_forever())


def _await_port(address: rpc.Address) -> None:
    """Waits for the agent's port, which it may hold until it has exited, and any connection may have drawn since."""
    if _is_taken(address):
        typer.echo(f"meshcut: {address} is still in use. Waiting up to {PORT_PATIENCE_S:.0f} s for it.", err=True)
    deadline = time.monotonic() + PORT_PATIENCE_S
    while _is_taken(address) and time.monotonic() < deadline:
        time.sleep(0.2)


def _is_taken(address: rpc.Address) -> bool:
    try:
        listen_on_first(address.host, [address.port], listen=lambda _: None).close()
    except OSError as error:
        return error.errno == errno.EADDRINUSE
    return False
