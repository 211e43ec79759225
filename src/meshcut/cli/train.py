"""`meshcut train`."""

import dataclasses
import json
import socket
import time
from pathlib import Path
from typing import Annotated, Any

import typer

from meshcut import runtime
from meshcut.cli import agent as machines
from meshcut.cli import etcd as disks
from meshcut.cli import options as flags
from meshcut.cli.flag_groups import with_flag_group
from meshcut.cli.plan_flags import PlanFlags
from meshcut.errors import BadInput
from meshcut.report.monitor import Monitor
from meshcut.report.run_metrics import Vitals
from meshcut.report.trace import tracing_to
from meshcut.rpc import Address
from meshcut.runtime.launch.request import CHANGES
from meshcut.runtime.os.addresses import parse_ports
from meshcut.runtime.os.processes import process_age_s
from meshcut.runtime.protocol.messages import STALL_LIMIT_S, STEP_DEADLINE_S


def _saving(help: str, **more: Any) -> Any:
    return typer.Option(help=help, rich_help_panel="Saving and resuming", **more)


def _watching(help: str, **more: Any) -> Any:
    return typer.Option(help=help, rich_help_panel="Watching", **more)


def _cluster(help: str, **more: Any) -> Any:
    return typer.Option(help=help, rich_help_panel=machines.PANEL, **more)


@with_flag_group(PlanFlags)
def train(
    given: PlanFlags,
    steps: Annotated[int, typer.Option(help="The total, counting steps that are committed already.")],
    run_dir: Annotated[Path, typer.Option(metavar="DIR", help="For commits and events. Name it again to resume.")],
    seed: Annotated[int, typer.Option(help="For the job's `init`.")] = 0,
    eval_every: Annotated[int | None, typer.Option(metavar="K", help="Run the job's `evaluate` this often.")] = None,
    step_deadline: Annotated[
        float, typer.Option(metavar="SECONDS", help="A step that stays busy for longer is a fault.")
    ] = STEP_DEADLINE_S,
    stall_limit: Annotated[
        float, typer.Option(metavar="SECONDS", help="A spare replaces a machine whose disk or batch is stuck longer.")
    ] = STALL_LIMIT_S,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only check that the run could start.")] = False,
    as_json: flags.JsonOption = False,
    commit_every: Annotated[int | None, _saving("By default, chosen from the cost of saving.", metavar="K")] = None,
    keep: Annotated[int, _saving("How many commits to keep. 0 keeps all.")] = 2,
    init_from: Annotated[
        str | None, _saving("Start from safetensors or Orbax weights.", metavar="[PREFIX=]PATH")
    ] = None,
    from_step: Annotated[int | None, _saving("Go back to this commit, and give up the later ones.")] = None,
    allow_change: Annotated[
        str, _saving(f"Resume despite a change of: {', '.join(CHANGES)}.", metavar="WHAT,...")
    ] = "",
    tensorboard: Annotated[Path | None, _watching("Write metrics here for TensorBoard.", metavar="DIR")] = None,
    metrics_port: Annotated[str | None, _watching("Let Prometheus scrape the run.", metavar="[HOST:]PORT")] = None,
    trace: Annotated[
        Path | None, _watching("Write a Perfetto timeline, and name the straggler.", metavar="FILE")
    ] = None,
    trace_steps: Annotated[
        str | None, _watching("By default, the first few that are run.", metavar="FIRST-LAST")
    ] = None,
    listen: Annotated[str, _cluster("Where agents reach this coordinator.", metavar="HOST:PORT")] = "127.0.0.1:0",
    coordinators: machines.Coordinators = "",
    secret_file: machines.SecretFile = None,
    workers: Annotated[int | None, _cluster("On this machine. By default --workers-per-machine, or all.")] = None,
    machine: machines.MachineName = "",
    host: machines.Host = None,
    ports: machines.Ports = None,
    etcd: disks.EtcdEndpoints = "",
    etcd_name: disks.EtcdName = "",
    etcd_tls: disks.EtcdTls = None,
    copies: Annotated[int, _cluster("With --etcd: how many machines keep each shard.")] = 2,
) -> None:
    """Train until --steps is committed, recovering from failures. Run it again to resume."""
    started_at = time.time() - process_age_s()
    training = runtime.Training(
        job=given.job,
        mesh=given.mesh_sizes(),
        steps=steps,
        run_dir=run_dir,
        settings=flags.parse_settings(given.settings),
        seed=seed,
        engine=given.engine,
        compiler_options=given.option_fields(),
        commit_every=commit_every,
        keep=keep or None,
        eval_every=eval_every,
        init_from=init_from,
        from_step=from_step,
        allow_changes=frozenset(filter(None, allow_change.split(","))),
        step_deadline_s=step_deadline,
        stall_limit_s=stall_limit,
    )
    cluster = runtime.Cluster(
        listen=Address.parse(listen),
        coordinators=machines.addresses(coordinators),
        secret_file=secret_file,
        workers=given.workers_per_machine if workers is None and secret_file else workers,
        machine=machine or socket.gethostname(),
        host=host,
        ports=parse_ports(ports),
        etcd=disks.etcd_settings(run_dir, etcd, etcd_name, etcd_tls),
        copies=copies,
    )
    if dry_run:
        bundle = runtime.preview(training, cluster, print)
        print(json.dumps(bundle.figures) if as_json else f"The run can start, with plan {bundle.plan_hash[:12]}.")
        return
    vitals = Vitals(steps, started_at, cluster.machine if cluster.coordinators[1:] else None)
    with Monitor(vitals, tensorboard=tensorboard, metrics_port=metrics_port) as monitor:
        tracing = tracing_to(trace, _step_range(trace_steps), monitor.say) if trace else None
        result = runtime.train(dataclasses.replace(training, tracing=tracing), cluster, [monitor], started_at)
    print(json.dumps(dataclasses.asdict(result)) if as_json else _summary(result, run_dir))
    if result.stopped_by:
        raise typer.Exit(128 + result.stopped_by)


def _step_range(text: str | None) -> tuple[int, int] | None:
    if text is None:
        return None
    first, _, last = text.partition("-")
    if not (first.isdecimal() and last.isdecimal() and int(first) <= int(last)):
        raise BadInput(f"--trace-steps {text} is not a range of steps. Write it as FIRST-LAST, such as 100-104.")
    return int(first), int(last)


def _summary(result: runtime.TrainResult, run_dir: Path) -> str:
    if result.committed_step is None:
        return "Stopped before any step was committed."
    text = f"Step {result.committed_step} is committed in {run_dir}, with digest {result.state_digest}."
    return f"Stopped. {text} Run the same command again to resume." if result.stopped_by else text
