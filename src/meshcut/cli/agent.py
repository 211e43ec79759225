"""The `meshcut agent` command, and the flags that it shares with `meshcut train`."""

import socket
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any

import typer

from meshcut import runtime
from meshcut.cli.flag_groups import with_flag_group
from meshcut.rpc import Address
from meshcut.runtime.launch.agent import AGENT_PATIENCE_S
from meshcut.runtime.os.addresses import parse_ports
from meshcut.runtime.protocol import Timing


def flag(help: str, *names: str, **more: Any) -> Any:
    """Returns an option that the help shows among those for several machines."""
    return typer.Option(*names, help=help, rich_help_panel="Several machines", **more)


Coordinators = Annotated[
    str, flag("Where `meshcut train` listens: the coordinator, then any standbys.", metavar="HOST:PORT,...")
]
SecretFile = Annotated[Path | None, flag("The job's secret. Every machine needs the same.")]
FailureDomain = Annotated[
    str | None,
    flag(
        "With --etcd: what this machine's disk fails together with, such as a rack. By default its host.",
        metavar="NAME",
    ),
]
DrainWait = Annotated[
    float,
    flag(
        "With --etcd: how long to wait after SIGTERM for a machine that can take this one's copies.", metavar="SECONDS"
    ),
]
EngineName = Annotated[str, typer.Option("--engine", metavar="native|jax", help="As for the run. GPUs need jax.")]


@dataclass(frozen=True)
class ThisMachine:
    """The flags by which every command that takes part in a run says how the other machines know this one."""

    machine: Annotated[str, flag("This machine's name. By default its host name.", "--machine")] = ""
    host: Annotated[str | None, flag("How other machines reach this one. By default, as the coordinators see it.")] = (
        None
    )
    ports: Annotated[str | None, flag("Ports that workers may listen on. By default any.", metavar="FIRST-LAST")] = None

    def cluster(self, **fields: Any) -> runtime.Cluster:
        """Returns this machine's part in a run, with these other fields."""
        name = self.machine or socket.gethostname()
        return runtime.Cluster(machine=name, host=self.host, ports=parse_ports(self.ports), **fields)


def addresses(text: str) -> tuple[Address, ...]:
    """Parses a comma-separated list of HOST:PORT."""
    return tuple(Address.parse(address) for address in text.split(",") if address)


@with_flag_group(ThisMachine)
def agent(
    here: ThisMachine,
    coordinators: Coordinators,
    secret_file: SecretFile,
    run_dir: Annotated[str, typer.Option(metavar="DIR", help="The run directory, as this machine sees it.")],
    workers: Annotated[int, typer.Option(help="How many workers this machine offers.")],
    failure_domain: FailureDomain = None,
    drain_wait: DrainWait = Timing().drain_s,
    engine: EngineName = "native",
    patience: Annotated[
        float, typer.Option(metavar="SECONDS", help="Give up when no coordinator has answered for this long.")
    ] = AGENT_PATIENCE_S,
) -> None:
    """Offer this machine to a job until the job ends. Machines beyond what the mesh needs are spares."""
    cluster = here.cluster(
        coordinators=addresses(coordinators),
        secret_file=secret_file,
        workers=workers,
        failure_domain=failure_domain,
        drain_wait_s=drain_wait,
    )
    if stopped_by := runtime.run_agent(run_dir, cluster, engine, patience):
        raise typer.Exit(128 + stopped_by)
