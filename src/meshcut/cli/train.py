"""The `meshcut train` command. It turns flags into a `Training` and a `Cluster`, and prints the result."""

import dataclasses
import json
import sys
import time
from functools import partial
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar

import typer
from msgspec import UNSET, UnsetType

from meshcut import runtime
from meshcut.cli import agent as machines
from meshcut.cli import etcd as disks
from meshcut.cli import options as flags
from meshcut.cli.flag_groups import with_flag_group
from meshcut.cli.plan_flags import PlanFlags
from meshcut.deploy.mandate import Mandate
from meshcut.errors import BadInput
from meshcut.project.command import copy_for_good
from meshcut.project.submitted import submitted_code
from meshcut.report.monitor import Monitor
from meshcut.report.planning_progress import planning_progress
from meshcut.report.run_metrics import RunMetrics
from meshcut.report.trace import tracing_to
from meshcut.rpc import Address
from meshcut.runtime.launch.request import CHANGES, Origin
from meshcut.runtime.launch.result import describe_result
from meshcut.runtime.protocol.messages import STALL_LIMIT_S, STEP_DEADLINE_S, Timing
from meshcut.runtime.protocol.plans import SHRINK_AFTER_S
from meshcut.runtime.protocol.repeats import DEFAULT_SHARE
from meshcut.system.processes import process_age_s

T = TypeVar("T")


def _saving(help: str, **more: Any) -> Any:
    return typer.Option(help=help, rich_help_panel="Saving and resuming", **more)


def _remembered(help: str, metavar: str, default: str) -> Any:
    return typer.Option(help=help, metavar=metavar, show_default=default, rich_help_panel="Remembered by the run")


def _watching(help: str, **more: Any) -> Any:
    return typer.Option(help=help, rich_help_panel="Watching", **more)


@with_flag_group(machines.ThisMachine)
@with_flag_group(PlanFlags)
def train(
    given: PlanFlags,
    here: machines.ThisMachine,
    steps: Annotated[int, typer.Option(help="The total, counting steps that are committed already.")],
    run_dir: Annotated[str, typer.Option(metavar="DIR", help="A directory or URL. Name it again to resume.")],
    seed: Annotated[int, typer.Option(help="For the job's `init`.")] = 0,
    eval_every: Annotated[str | None, _remembered("Run the job's `evaluate` this often.", "K|never", "never")] = None,
    on_nan: Annotated[
        str | None, _remembered("What to do when the state gains a NaN.", "stop|continue", "stop")
    ] = None,
    audit: Annotated[
        float | None,
        _remembered("Repeat this share of the steps, and compare the bits.", "FRACTION", f"{DEFAULT_SHARE:g}"),
    ] = None,
    step_deadline: Annotated[
        float | None, _remembered("A step that stays busy for longer is a fault.", "SECONDS", f"{STEP_DEADLINE_S:g}")
    ] = None,
    stall_limit: Annotated[
        float | None,
        _remembered("A spare replaces a machine whose disk or batch is stuck longer.", "SECONDS", f"{STALL_LIMIT_S:g}"),
    ] = None,
    longest_operation: Annotated[
        float | None,
        _remembered("On GPUs, one operation that takes longer is a hang.", "SECONDS", f"{Timing().deadlock_s:g}"),
    ] = None,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only check that the run could start.")] = False,
    stand_in: Annotated[bool, typer.Option("--stand-in", help="Rehearse --target's run on CPUs.")] = False,
    as_json: flags.JsonOption = False,
    commit_every: Annotated[
        str | None, _remembered("Steps between commits. `auto` follows the cost of saving.", "K|auto", "auto")
    ] = None,
    keep: Annotated[
        str | None, _remembered("How many commits to keep. 0 keeps all, and `auto` 2 and 4 older.", "N|auto", "auto")
    ] = None,
    keep_every: Annotated[str | None, _remembered("Keep every Kth step for good.", "K|never", "never")] = None,
    from_step: Annotated[int | None, _saving("Go back to this commit, and give up the later ones.")] = None,
    fork_from: Annotated[
        str | None, _saving("Begin at another run's commit, by default its latest.", metavar="DIR[@STEP]")
    ] = None,
    allow_change: Annotated[
        str, _saving(f"Resume despite a change of: {', '.join(CHANGES)}.", metavar="WHAT,...")
    ] = "",
    place: Annotated[
        list[str] | None, _saving("Where a source of data that has changed goes on.", metavar="NAME=keep|start|N")
    ] = None,
    drop_leaves: Annotated[
        list[str] | None, _saving("Leaves that a change of state may replace by new ones.", metavar="REGEX")
    ] = None,
    tensorboard: Annotated[Path | None, _watching("Write metrics here for TensorBoard.", metavar="DIR")] = None,
    wandb: Annotated[str | None, _watching("Send them to Weights & Biases.", metavar="[TEAM/]PROJECT")] = None,
    metrics_port: Annotated[str | None, _watching("Let Prometheus scrape the run.", metavar="[HOST:]PORT")] = None,
    trace: Annotated[
        Path | None, _watching("Write a Perfetto timeline, and name the straggler.", metavar="FILE")
    ] = None,
    trace_steps: Annotated[
        str | None, _watching("By default, the first few that are run.", metavar="FIRST-LAST")
    ] = None,
    listen: Annotated[str, machines.flag("Where agents reach this coordinator.", metavar="HOST:PORT")] = "127.0.0.1:0",
    coordinators: machines.Coordinators = "",
    secret_file: machines.SecretFile = None,
    workers: Annotated[int | None, machines.flag("On this machine. By default --workers-per-machine, or all.")] = None,
    readmit: Annotated[str, machines.flag("Lift the bar on machines that computed wrongly.", metavar="NAME,...")] = "",
    failure_domain: machines.FailureDomain = None,
    drain_wait: machines.DrainWait = Timing().drain_s,
    on_sigterm: Annotated[
        str, machines.flag("Whether SIGTERM ends the whole run, or leaves it to a standby.", metavar="stop|hand-over")
    ] = "stop",
    etcd: disks.EtcdEndpoints = "",
    etcd_name: disks.EtcdName = "",
    etcd_tls: disks.EtcdTls = None,
    min_workers: Annotated[
        str | None, _remembered("With no spare left, go on with a smaller mesh, down to this.", "N|all", "all")
    ] = None,
    shrink_after: Annotated[
        float | None, _remembered("With --min-workers: first wait this long.", "SECONDS", f"{SHRINK_AFTER_S:g}")
    ] = None,
    meshes_from: Annotated[str | None, _saving("Resize just as this other run did.", metavar="DIR")] = None,
    copies: Annotated[int | None, _remembered("With --etcd: how many domains keep each shard.", "N", "2")] = None,
    survive: Annotated[
        int | None, _remembered("On several machines: how many failure domains may be lost.", "N", "1")
    ] = None,
) -> None:
    """Train until --steps is committed, recovering from failures. Run it again to resume."""
    started_at, mandate = time.time() - process_age_s(), Mandate.take()
    if submitted := submitted_code().unpacked():  # This machine may have the file elsewhere, or not at all.
        given = dataclasses.replace(given, job=Path(submitted.job_file))
    copy_for_good(str(given.job), submitted).refuse_changes()
    mesh = given.mesh_sizes()
    training = runtime.Training(
        job=given.job,
        mesh=mesh,
        steps=steps,
        run_dir=run_dir,
        settings=flags.parse_settings(given.settings),
        seed=seed,
        engine=given.engine_name(),
        stand_in=stand_in,
        compiler_options=given.option_fields(),
        commit_every=_interval("--commit-every", commit_every, "auto"),
        keep=_keep(keep),
        keep_every=_interval("--keep-every", keep_every, "never"),
        eval_every=_interval("--eval-every", eval_every, "never"),
        on_nan=_if_given(on_nan),
        audit=_if_given(audit),
        readmit=frozenset(filter(None, readmit.split(","))),
        init_from=given.weights() or (None if given.init_from else UNSET),
        from_step=from_step,
        origin=None if fork_from is None else Origin.parse(fork_from),
        allow_changes=frozenset(filter(None, allow_change.split(","))),
        place=tuple(place or ()),
        drop_leaves=tuple(drop_leaves or ()),
        step_deadline_s=_if_given(step_deadline),
        stall_limit_s=_if_given(stall_limit),
        min_workers=_interval("--min-workers", min_workers, "all", "workers"),
        shrink_after_s=_if_given(shrink_after),
        meshes_from=meshes_from,
        vet_code=mandate.vet_code,
        longest_operation_s=_if_given(longest_operation),
    )
    if secret_file and machines.addresses(coordinators)[1:]:
        log_in_etcd = disks.etcd_settings_with_standbys(run_dir, etcd, etcd_name, etcd_tls, secret_file)
    else:
        log_in_etcd = disks.etcd_settings(run_dir, etcd, etcd_name, etcd_tls, secret_file)
    cluster = here.cluster(
        listen=Address.parse(listen),
        coordinators=machines.addresses(coordinators),
        secret_file=secret_file,
        workers=given.workers_per_machine if workers is None and secret_file else workers,
        failure_domain=failure_domain,
        drain_wait_s=drain_wait,
        on_sigterm=on_sigterm,
        etcd=log_in_etcd,
        has_default_etcd_name=bool(etcd) and not etcd_name,
        copies=_if_given(copies),
        survive=_if_given(survive),
    )
    if dry_run:
        training = mandate.for_trial(training, cluster)
        say = partial(print, file=sys.stderr if as_json else sys.stdout)
        bundle = runtime.preview(training, cluster, say, given.workers_per_machine if mandate.code_path else None)
        print(json.dumps(bundle.figures) if as_json else f"The run can start, with plan {bundle.plan_hash[:12]}.")
        return
    training = mandate.for_run(training, cluster)
    run = RunMetrics(steps, started_at, cluster.machine if cluster.coordinators[1:] else None)
    monitor = Monitor(run, True, tensorboard, metrics_port, wandb)
    with monitor, planning_progress(monitor.say, is_over=lambda: bool(run.about)):
        tracing = tracing_to(trace, _step_range(trace_steps), monitor.say) if trace else None
        training = dataclasses.replace(training, tracing=tracing)
        result = runtime.train(training, cluster, [monitor, mandate.observe], started_at)
    print(
        json.dumps(dataclasses.asdict(result)) if as_json else describe_result(result, run_dir, from_step), flush=True
    )
    if result.stopped_by:
        raise typer.Exit(128 + result.stopped_by)


def _if_given(value: T | None) -> T | UnsetType:
    return UNSET if value is None else value


def _interval(flag: str, text: str | None, word_for_none: str, unit: str = "steps") -> int | UnsetType | None:
    """Parses a flag that takes a number of steps, or a word in place of one."""
    if text is None:
        return UNSET
    try:
        return None if text == word_for_none else int(text)
    except ValueError:
        raise BadInput(f"{flag} is {text!r}. Give a number of {unit}, or `{word_for_none}`.") from None


def _keep(text: str | None) -> int | Literal["auto"] | UnsetType | None:
    if text is None:
        return UNSET
    try:
        return "auto" if text == "auto" else int(text) or None
    except ValueError:
        raise BadInput(f"--keep is {text!r}. Give a number of commits, 0 for all, or `auto`.") from None


def _step_range(text: str | None) -> tuple[int, int] | None:
    if text is None:
        return None
    first, _, last = text.partition("-")
    if not (first.isdecimal() and last.isdecimal() and int(first) <= int(last)):
        raise BadInput(f"--trace-steps {text} is not a range of steps. Write it as FIRST-LAST, such as 100-104.")
    return int(first), int(last)
