"""The `meshcut agent` command, and the flags that it shares with `meshcut train`."""

import socket
from pathlib import Path
from typing import Annotated, Any

import typer

from meshcut import runtime
from meshcut.rpc import Address
from meshcut.runtime.launch.agent import AGENT_PATIENCE_S
from meshcut.runtime.os.addresses import parse_ports
from meshcut.runtime.protocol import Timing

PANEL = "Several machines"

Coordinators = Annotated[
    str,
    typer.Option(
        metavar="HOST:PORT,...",
        help="Where `meshcut train` listens: the coordinator, then any standbys.",
        rich_help_panel=PANEL,
    ),
]
SecretFile = Annotated[
    Path | None, typer.Option(help="The job's secret. Every machine needs the same.", rich_help_panel=PANEL)
]
MachineName = Annotated[
    str, typer.Option("--machine", help="This machine's name. By default its host name.", rich_help_panel=PANEL)
]
Host = Annotated[
    str | None,
    typer.Option(
        help="How other machines reach this one. By default, as the coordinators see it.", rich_help_panel=PANEL
    ),
]
Ports = Annotated[
    str | None,
    typer.Option(metavar="FIRST-LAST", help="Ports that workers may listen on. By default any.", rich_help_panel=PANEL),
]
FailureDomain = Annotated[
    str | None,
    typer.Option(
        metavar="NAME",
        help="With --etcd: what this machine's disk fails together with, such as a rack. By default its host.",
        rich_help_panel=PANEL,
    ),
]
DrainWait = Annotated[
    float,
    typer.Option(
        metavar="SECONDS",
        help="With --etcd: how long to wait after SIGTERM for a machine that can take this one's copies.",
        rich_help_panel=PANEL,
    ),
]
EngineName = Annotated[str, typer.Option("--engine", metavar="native|jax", help="As for the run. GPUs need jax.")]


def flag(help: str, **more: Any) -> Any:
    """Returns an option that the help shows among those for several machines."""
    return typer.Option(help=help, rich_help_panel=PANEL, **more)


def addresses(text: str) -> tuple[Address, ...]:
    """Parses a comma-separated list of HOST:PORT."""
    return tuple(Address.parse(address) for address in text.split(",") if address)


def agent(
    coordinators: Coordinators,
    secret_file: SecretFile,
    run_dir: Annotated[str, typer.Option(metavar="DIR", help="The run directory, as this machine sees it.")],
    workers: Annotated[int, typer.Option(help="How many workers this machine offers.")],
    machine: MachineName = "",
    host: Host = None,
    ports: Ports = None,
    failure_domain: FailureDomain = None,
    drain_wait: DrainWait = Timing().drain_s,
    engine: EngineName = "native",
    patience: Annotated[
        float, typer.Option(metavar="SECONDS", help="Give up when no coordinator has answered for this long.")
    ] = AGENT_PATIENCE_S,
) -> None:
    """Offer this machine to a job until the job ends. Machines beyond what the mesh needs are spares."""
    cluster = runtime.Cluster(
        coordinators=addresses(coordinators),
        secret_file=secret_file,
        workers=workers,
        machine=machine or socket.gethostname(),
        host=host,
        ports=parse_ports(ports),
        failure_domain=failure_domain,
        drain_wait_s=drain_wait,
    )
    if stopped_by := runtime.run_agent(run_dir, cluster, engine, patience):
        raise typer.Exit(128 + stopped_by)
