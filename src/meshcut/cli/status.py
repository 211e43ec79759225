"""The command `meshcut status`, which prints a `RunStatus` as a table or as JSON."""

import time
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from meshcut.cli.etcd import EtcdEndpoints, EtcdName, EtcdTls, Servers, etcd_settings, parse_servers
from meshcut.cli.options import JsonOption
from meshcut.deploy.ssh.services import HostedRun
from meshcut.errors import BadInput, MeshcutError
from meshcut.report.progress import describe_throughput, describe_utilization
from meshcut.report.status import RunStatus, run_status
from meshcut.rpc import Secret
from meshcut.sharding import Mesh

STEPS_SHOWN = 12
NANS_SHOWN = 3
MACHINES_SHOWN = 8
STATES = {True: "running", False: "not running", None: "unknown, since the run's lock cannot be seen from here"}


def status(
    run_dir: Annotated[str, typer.Argument(metavar="DIR", help="The run's directory or URL.")],
    as_json: JsonOption = False,
    etcd: EtcdEndpoints = "",
    etcd_name: EtcdName = "",
    etcd_tls: EtcdTls = None,
    servers: Servers = "",
    secret_file: Annotated[Path | None, typer.Option(help="The job's secret, which --from needs.")] = None,
) -> None:
    """Show a run's step, last commit, goodput, failures and slowest worker."""
    if servers and not secret_file:
        raise BadInput("--from reads other machines' copies of the commit log. Give the job's --secret-file.")
    if hosted := None if etcd or servers else HostedRun.find(run_dir):
        text, doubt = hosted.status()
        found = msgspec.json.decode(text, type=RunStatus)
        found = msgspec.structs.replace(found, live=hosted.is_live, log_problem=doubt or found.log_problem)
    else:
        settings = etcd_settings(run_dir, etcd, etcd_name, etcd_tls, secret_file)
        found = run_status(run_dir, settings, Secret.read(secret_file) if secret_file else None, parse_servers(servers))
    if as_json:
        print(msgspec.json.encode(found).decode())
    else:
        for label, text in _lines(found):
            print(f"{label:<13}{text}")
    if found.log_problem:
        raise MeshcutError(found.log_problem)


def _lines(run: RunStatus) -> Iterator[tuple[str, str]]:
    """Yields the label and the text of each row of the table."""
    yield "state", f"waiting: {run.waiting}" if run.waiting else STATES[run.live]
    for job in run.slurm_jobs:
        yield "Slurm job", job
    if run.mesh:
        yield "mesh", str(Mesh.of(run.mesh))
    if run.resizes and (last := run.resizes[-1]).mesh != run.mesh:
        yield "shrunk", f"to {Mesh.of(last.mesh)}, since step {last.step}"
    if run.step_time is not None:
        numbers = [f"{name} {value:.4g}" for name, value in (run.metrics or {}).items() if isinstance(value, float)]
        yield "step", "  ".join([f"{run.step}, {_ago(run.step_time)}", *numbers[:3]])
    if not run.kept_steps:
        yield "last commit", "unknown" if run.log_problem else "none"
    else:
        yield "last commit", f"step {run.committed_step}, digest {run.state_digest}"
        earlier = "..., " if len(run.kept_steps) > STEPS_SHOWN else ""
        yield "steps kept", earlier + ", ".join(map(str, run.kept_steps[-STEPS_SHOWN:]))
    if run.held_steps:
        yield "steps held", f"{', '.join(map(str, run.held_steps))}, until the recheck has passed"
        yield "recheck", f"has not passed, so the steps after {run.held_steps[0]} may have had other data"
    if run.steps_per_hour and run.goodput_kept and run.median_step_s:
        kept = f"{run.goodput_kept:.0%} of full speed ({run.median_step_s:.3g} s a step)"
        yield "goodput", f"{run.steps_per_hour:,.0f} committed steps an hour, {kept}"
    speed = describe_throughput(run.usage, run.median_step_s)
    if speed := speed + ([describe_utilization(run.utilization)] if run.utilization else []):
        yield "speed", ", ".join(speed)
    if memory := run.usage.describe_memory():
        yield "memory", f"{memory}, for the fullest worker"
    for label, names in (("machines", list(run.machines)), ("spares", run.usage.spares)):
        if names:
            yield label, f"{len(names)}: {', '.join(names[:MACHINES_SHOWN])}{', ...' * (len(names) > MACHINES_SHOWN)}"
    if slowest := run.slowest:
        busy = f"busy {slowest.busy_s:.3g} s a step; the fastest {slowest.fastest_busy_s:.3g} s"
        yield "slowest", f"worker {slowest.rank}{f' on {slowest.host}' if slowest.host else ''}, {busy}"
    for slow in run.slow_machines:
        yield "slow", f"{slow.host}{' (replaced)' * slow.is_replaced}, {_ago(slow.time)}: {slow.reason}"
    if missing := run.steps_missing_from_history:
        yield "history", f"events.jsonl lacks {missing:,} of the committed steps, so it may lack failures too"
    for nan in run.nans[-NANS_SHOWN:]:
        yield "NaN", f'the leaf "{nan.leaf}" gained one at step {nan.step}'
    for bar in run.barred:
        yield "barred", f"{bar.machine}, which computed step {bar.step} wrongly"
    yield "failures", str(run.failures)
    for failure in run.recent_failures:
        first_line = failure.reason.partition("\n")[0]
        yield "", f"step {failure.step}, {_ago(failure.time)}: {first_line}"


def _ago(then: float) -> str:
    seconds = max(time.time() - then, 0)
    for unit, length_s in (("days", 86400), ("h", 3600), ("min", 60)):
        if seconds >= 2 * length_s:
            return f"{seconds / length_s:.0f} {unit} ago"
    return f"{seconds:.0f} s ago"
