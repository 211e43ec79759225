"""`meshcut calibrate`."""

import socket
import tempfile
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from meshcut import runtime, storage
from meshcut.cli import agent as flags
from meshcut.cli import etcd as disks
from meshcut.errors import BadInput
from meshcut.permissions import write_own_file
from meshcut.rpc import Address
from meshcut.runtime.os.addresses import parse_ports


def calibrate(
    out: Annotated[Path, typer.Argument(metavar="OUT.json", help="Give it to --links when you plan or train.")],
    workers_per_machine: Annotated[int, typer.Option(min=1, help="As many as your jobs will run on each.")],
    machines: Annotated[int, typer.Option(min=1, help="On all but this one, start `meshcut agent`.")] = 1,
    run_dir: Annotated[
        Path | None, typer.Option(metavar="DIR", help="A new one, as for `meshcut train`.", rich_help_panel=flags.PANEL)
    ] = None,
    listen: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="Where agents reach this command.", rich_help_panel=flags.PANEL)
    ] = "127.0.0.1:0",
    secret_file: flags.SecretFile = None,
    machine: flags.MachineName = "",
    host: flags.Host = None,
    ports: flags.Ports = None,
    failure_domain: flags.FailureDomain = None,
    etcd: disks.EtcdEndpoints = "",
    etcd_name: disks.EtcdName = "",
    etcd_tls: disks.EtcdTls = None,
) -> None:
    """Measure how fast the machines compute and communicate, for the planner."""
    from meshcut import calibration

    if machines > 1 and not (secret_file and run_dir):
        raise BadInput(
            f"--machines is {machines}, but no agent could join. Give --listen, --secret-file and --run-dir."
        )
    if out.is_dir() or not out.parent.is_dir():
        raise BadInput(f"{out} cannot be written. Name a file in a folder that exists.")
    with tempfile.TemporaryDirectory(prefix="meshcut-calibrate-") as scratch:
        rehearsal = run_dir is None or storage.is_rehearsal()  # Nothing in the scratch directory is meant to last.
        run_dir = run_dir or Path(scratch)
        cluster = runtime.Cluster(
            listen=Address.parse(listen),
            secret_file=secret_file,
            workers=workers_per_machine,
            machine=machine or socket.gethostname(),
            host=host,
            ports=parse_ports(ports),
            failure_domain=failure_domain,
            etcd=disks.etcd_settings(run_dir, etcd, etcd_name, etcd_tls, secret_file),
            rehearsal=rehearsal,
        )
        links = calibration.calibrate(machines, workers_per_machine, run_dir, cluster)
    text = msgspec.json.format(msgspec.json.encode(links)).decode()
    write_own_file(out, f"{text}\n".encode())
    print(text)
